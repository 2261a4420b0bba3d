# Where the manual contradicted itself

A model reader listed 19 places in the manual of 0.4.0. **Except for the ninth, these were settled by reading the code and its tests, and have not been run for this purpose.**

| No. | Subject | What became of it |
|---|---|---|
| 1 | A change that got 503 | One that timed out on its note takes effect, unless a restore loses it. Other 503s may not. Outages now says so |
| 2 | When an erasure's time starts | Open. It starts late while the feed or the warehouse is down, and Guarantees promises more |
| 3 | Who moves a stuck order | A storefront can cancel it. The runbook and the API's table were wrong |
| 4 | Encryption | Stored keys are encrypted, and orders are not. The README was too wide |
| 5 | A starting node's peers | It needs all, since [the absent voter was undone](third-member.md) |
| 6 | A key's life | At least `archive-after` and one window, and at most two. The help left the first part out |
| 7 | Closed shards | The shards that wait for a peer are not closed in the runbook's sense. Guarantees no longer has the sentence, and a known issue still uses the word |
| 8 | A bad checksum | Background work rebuilds the replica. Work on the loop halts with 70 first. The manual lacked the second case |
| 9 | `--config` | `stripe-adapter` has none, and the help and the manual now say so |
| 10 | A restore charges nobody twice | [The last guard](last-guard.md) mended `--forget-lost-orders`. The edge for keys from before 0.4.0 is open |
| 11 | The feed has every event | Open. Orders from before the feed was on have none, and `feed=off` discards some |
| 12 | Bad orders cost only time | Guarantees no longer says so. K39 is a known issue |
| 13 | A cut-off node accepts a replaced key | Open. Only Security states it |
| 14 | What the backlog counts | The glossary now says when stuck orders count |
| 15 | Copies of the archive keep erased data | Open. It belongs with K28 |
| 16 | A restore lacks 2 s | Only while the backup keeps up, which the README and Backup now say. `--backup-wait` is the remedy |
| 17 | A free order's notes | They all go to the warehouse since K90's fix |
| 18 | How old a look-up's calls are | As old as the adapter must keep them |
| 19 | What `check-provider` tests | An adapter's answers, and not its crashes. The help claimed all |
