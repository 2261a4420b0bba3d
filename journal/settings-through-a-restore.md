# Settings and old stores: what the providers can witness

## Replaced keys

Copied folders, or a store that the backup had left, brought back the keys and settings of their time. A leaked key then worked again, and nothing said so.

| Option | Verdict |
|---|---|
| `recover` demands three new keys | Every storefront breaks in the middle of a disaster, in the usual case in which no key had changed |
| `recover` sets the keys from the operator's files | Those can be staler than the backup, which would revive a key |
| Tell a store when the backup leaves it | That store may be down, and copied folders have none |
| One digest of all settings at the providers | Any change between `restore` and `recover` would write the stale keys' digest over it |
| **One mark for each setting** | Chosen. It names what is out of date, and setting that again clears it, so no option overrides the check |

A mark is the fence of a caller that never calls, so adapters of 0.4.0 and 0.5.0 keep it unchanged. Marks at different regions need no order: any that differs stops the recovery, and at worst the operator sets a value that was right already.

Our first version named the marks after the cluster's id, and recovery found none, because a restored cluster has a new id. The backup's settings now carry the name.
The second stopped only `recover`, and left the old operator key good for everything else. So each node also asks as it starts, and refuses a key whose mark has a later revision.
On real processes the old key still got 200 for 5 s, because the node had asked before its route to the providers was open. It now asks when that opens, and on restored data takes no key until then.

A change of a key is answered only once one adapter has its mark. Other settings are answered without, since an operator must be able to raise a limit while both providers are down. The node keeps trying until every region has the mark, so such a change is unmarked only if that node stops first.
A node whose adapters are all silent takes its restored keys until one answers. Refusing them would lock the operator out after every power cut in an outage.

**Cost.** Two requests to each region for a change, and one for each start of a node. An order pays nothing.

## A store that has gone back

Such a store looks like the sound backup of an earlier time. But a sound backup lacks only the orders of its last seconds, so `restore` records the end of the latest segment, and `recover` stops for a lost order that is over 10 s from it, on either side.

Each shard's own end would be more exact, but an idle shard writes no segment, so nearly every restore of a quiet shop would stop. Stopping for every lost order would teach operators to give the option always.
A cluster that was wholly idle until its last second stops needlessly. If no provider heard of any later order, nothing can tell, and `BackupTest.itCannotIfNoProviderHadHeardOfTheLaterOrders` keeps that limit.

## A node halted in `recover`

Recovery looks at the providers' fences twice, and compared the two looks by index. A fence that was lost in between makes the second look cover more regions. It now begins its checks again in that case, since those regions have not been watched either.
