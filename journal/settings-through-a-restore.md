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

### The third version: writes and reads that must meet

The second version answered a change of a key once one adapter had its mark, and other changes with none. A node whose adapters were all silent took its keys. We had feared to lock the operator out after a power cut in an outage.
Reading it again showed seven ways for an old value to pass:

- No adapter answers the restored node.
- One answers, but it is the one that was down at the change.
- A node with an empty disk asked nobody, and took the keys of its restored peers.
- Folders that were put back without `restore` took keys while their first question was under way.
- A change that ended in `keys_unconfirmed` was never marked.
- A restore takes the revision back, so folders from before that restore found the next mark older than themselves.
- An adapter that was added later never got the earlier marks.

Most are one fault: the regions that a change writes need not include one that a reader asks.

| Rule for keys | Cost |
|---|---|
| Write one, read all | A power cut in an outage of payment closes the shop, which [the lease](lease.md) was built to avoid |
| Record absent regions in the map, as a shard does | Needs the lease's whole argument again, for a command that is run a few times a year |
| **Write all, read one** | Chosen. A change of a key in an outage takes effect, but must be repeated afterwards to succeed |

Other settings are written to one region, since `recover` reads all, and a limit must be raised in an outage of payment. With no adapter up the change is in effect, and its answer is 503 `change_unrecorded`.
Old folders of an idle cluster pass the lease and need no `recover`, so a node also reports such a setting as `setting_outdated` when a region shows it.

Every node now waits at every start, because it can't know that its folder is old. The lock-out costs no order, since a cold shard waits for an adapter anyway. The operator keeps `/readyz`, the metrics and the cluster's secret, which can mend an address.
Two cases need no adapter. A node that saw the founders agree on a new cluster has keys that nobody can have replaced. And a peer that has passed the check vouches for a node whose settings are as late as its own, so a rolling restart works with both providers down. A node of 0.5.0 vouches for nobody.

A mark's revision now rises with every new value, and a recovery copies the marks to the regions that lack them. A mark with a lower revision than the node's is still excused, unless the folder is known to be restored. Otherwise a key that was changed under 0.5.0, which leaves no marks, would close the shop at the upgrade.

**Cost.** Two requests to each region for a change, and one for each start of a node. An order pays nothing.

## A store that has gone back

Such a store looks like the sound backup of an earlier time. But a sound backup lacks only the orders of its last seconds, so `restore` records the end of the latest segment, and `recover` stops for a lost order that is over 10 s from it, on either side.

Each shard's own end would be more exact, but an idle shard writes no segment, so nearly every restore of a quiet shop would stop. Stopping for every lost order would teach operators to give the option always.
A cluster that was wholly idle until its last second stops needlessly. If no provider heard of any later order, nothing can tell, and `BackupTest.itCannotIfNoProviderHadHeardOfTheLaterOrders` keeps that limit.

## A node halted in `recover`

Recovery looks at the providers' fences twice, and compared the two looks by index. A fence that was lost in between makes the second look cover more regions. It now begins its checks again in that case, since those regions have not been watched either.
