# The small things of four reports

**Found by** model testers of release 0.6.0 (B78). Most were gaps in the manual, so they have no test.

| Fault | What became of it |
|---|---|
| `nodes/1.pid` was node 4 | The manual never said what N is, and now gives the way from a node's number to its file. The files keep their names: a joiner has no number until it has joined, and a new `larkspur machine` finds the running nodes of an earlier one by these names |
| An added machine lacked `receiver-ca` | The page on webhooks says to put it in `cluster.properties` |
| A day's books lacked a refund without `settled_at` | The guide to returns says how to date it |
| An order was said to show all fields that it was placed with | The API's page names the four that it doesn't |
| The finding for a closed shard's 503s led to the section on overload | That section leads on to closed shards |
| The first base after a restore was said to share nothing | The manual no longer promises that. By the code, a shard that goes on with its chain shares as usual |
| `GET /v1/waits` passed its `limit` | [Fixed](list-of-waits-skips-a-row.md) |
| A new cluster's first `status` was critical | Open. With one founder started 15 s late, the report was critical for 2 s and warned for 7 s more. A node holds its health checks back until the founders agree, and `WatchedRegion` counts each as the provider's failure |
| A lost order that had a shortage has no `short` | Open if a part was reserved. By the code, `RecoveredOrder` notes the lines only for an order that it rejects |
| Second copies that no index names keep the former secret | Open, and not run again. [The roll call](../counting-copies.md) goes by the indexes too |
| Raising the chart's `storage.size` fails | Open, and not run again |
| The review's remarks on style | Left, since they change no behaviour. Its bare 6 in `RollCall` has a name now |

One lead has not been run: after `--skip-damaged` has used an older base, a shard that goes on with its chain may share the damaged file with its next base.
