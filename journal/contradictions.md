# Where the manual contradicted itself

A model reader listed 19 places in the manual of 0.4.0, which were settled by reading the code and its tests. A model tester then ran most of them on real processes, as [the report](../experiments/finds/contradictions/REPORT.md) tells.

| No. | Subject | What became of it | Run by |
|---|---|---|---|
| 1 | A change that got 503 | One that timed out on its note takes effect, unless a restore loses it. Other 503s may not. Outages now says so | `orders.py` |
| 2 | When an erasure's time starts | The feed no longer delays it. With Kafka dead, the files lost the data in time, through a split and a kill of all nodes. An unanswered release did not delay it either. The known issue about undos stays, since a booking's was not run | `feed_and_erasure.py`, `erasure_waits.py` |
| 3 | Who moves a stuck order | A storefront can cancel it. The runbook and the API's table were wrong | `orders.py` |
| 4 | Encryption | Stored keys are encrypted, and orders are not. The README was too wide | `erasure_waits.py` |
| 5 | A starting node's peers | It needs all, since [the absent voter was undone](third-member.md) | `cut_off_node.py` |
| 6 | A key's life | At least `archive-after` and one window, and at most two. The help left the first part out | Only read |
| 7 | Closed shards | The shards that wait for a peer are not closed in the runbook's sense, and answered again with no `recover`. A known issue still uses the word | `cut_off_node.py` |
| 8 | A bad checksum | Background work rebuilds the replica. Work on the loop halts with 70 first. The manual lacked the second case | Only read |
| 9 | `--config` | `stripe-adapter` has none, and the help and the manual now say so | `larkspur --help` |
| 10 | A restore charges nobody twice | [The last guard](last-guard.md) mended `--forget-lost-orders`, and no key was charged twice after it or after a restore of empty shards. Keys from before 0.4.0 are a known issue, which was not run | `idle_child_is_restored.py`, `../last-guard/forgotten_keys.py lost` |
| 11 | The feed has every event | An order from before the feed was on has no event, even of a later refund. `feed=off` discards those that wait, and `status` counts them. Event feed and the runbook say so. Guarantees still says "every order", which is true only while the feed is on | `feed_and_erasure.py` |
| 12 | Bad orders cost only time | Guarantees no longer says so. K39 is a known issue | Only read |
| 13 | A cut-off node accepts a replaced key | It does, and it was [worse than the manual said](bugs/replaced-key-acts-as-a-node-returns.md). Changes of settings are mended, and the rest is a known issue | `cut_off_node.py` |
| 14 | What the backlog counts | The glossary now says when stuck orders count | Only read |
| 15 | Copies of the archive keep erased data | A copy that only gains files keeps the erased address, and one that also drops the deleted files does not. Archive now says so | `erasure_waits.py` |
| 16 | A restore lacks 2 s | Only while the backup keeps up, which the README and Backup now say. `--backup-wait` is the remedy | `lagging_backup.py` |
| 17 | A free order's notes | They all go to the warehouse since K90's fix | `orders.py` |
| 18 | How old a look-up's calls are | As old as the adapter must keep them | Only read |
| 19 | What `check-provider` tests | An adapter's answers, and not its crashes. The help claimed all | Only read |

## The manual of 0.6.0 (B97)

A model reader listed 18 more places. These were settled by reading, and none was run again for this.

| Places | What became of them |
|---|---|
| A failed node's 2 s, accepts in planned changes, one bad order, and a dead shard's loans | The guarantees stand as they were, and the known issues name the cases that break them |
| A pass at a full backlog, a 4xx that had passed a wait, splits side by side, and 10 s more at a cold start | The code was mended |
| What the backlog counts, the answer to a late pass, a card's 202 in an outage, `waiting_full` in OpenAPI, and a renewal's missing event | The page that lacked the fact has it now |
| The replay that nobody asks for, a timeout that cancels a stuck order, and the backup's copy of erased data | The guarantees' words already allowed each, and now point to it |
| "Limits that no system could remove", and known issues that "cost time" | Both claims were too wide, and are corrected |
| The feed has "every event of every order" | Still open. An order from before the feed was on has no later events either |
