# An upgrade's first start takes any log

**Found by** an independent model tester of the operator's tools, by reading. We reproduced it on real processes.

**How it showed.** Under 0.2.0 each node's `log/` had been moved to a mount. The first start of 0.3.0 came before the mounts, and took the originals. 57 of 93 confirmed orders then read 404. With `stores/` bare, the rows were rebuilt under the mount point, and the true ones were refused afterwards.

**Cause.** A start [knows its log](bug-log-of-another-history.md) by notes that 0.2.0 did not write.

**Fix.** A folder without those notes is refused unless its log holds the last checkpoint of every store, or if its log has entries and there are no stores. Neither befalls a folder that was stopped, killed or frozen, but for a crash in the moment after a snapshot was installed or a replica
deleted. The message names a file by which an operator can vouch for the folder, as for a backup that was copied while the nodes ran.

**What that left,** until such folders came to [need an operator's confirmation](../leaving-version-4.md#folders-of-020-or-earlier). A log passes if no store has had a checkpoint since it was copied, which is for a minute at most. The folder is then byte for byte that of a node which stopped at the copy, so no rule at the start can tell. So do an old log and old stores together, of any age: a model tester of this fix lost 41 of 85 orders that way. The true disks are then refused, since the folder names the other log. In one run on three nodes, deleting `log-id/` brought all their orders back. A log of another cluster passes if it happens to hold
every checkpoint's term and index. The stores of 0.1.0 are not checked, since their checkpoints show only once they have been imported.

**Tests.** `UpgradedLogTest`, and `DataFolderTest` for the confirmation.

**Cost.** Such a crash or backup needs an operator, once.

## Why today's witnesses don't help (K4)

In run A a cluster of 0.2.0 stops at time t, and is upgraded. In run B its `log/` and `stores/` are copied to mounts at t, it runs on, stops, and is upgraded before the mounts. Each thing that the first start can read is equal in both:

| It reads | Why it is equal |
|---|---|
| `log/` and `stores/` | They are those of t |
| The rest of the folder, and its files' times | By 0.2.0's source, it saves the map only when a seat or one of the node's groups changes, which B need not do |
| The peers | All did the same. If only one did, the start gate makes up for it. 0.2.0 kept no [account of its starts](bug-folders-under-mount-points.md) |
| The providers' fences and lists | 0.2.0 sent no caller and no position, so its calls are in no list |
| Look-ups | They go by an order's id, and the folders lack the later ids. If no order was open at t, there is none to make |
| The backup's store | 0.2.0 had none |

So a start that refuses B refuses A. The two expected failures are such a B, and the tests beside them demand that A starts.

The one witness left is the operator. Demanding a word before every upgrade from 0.2.0 would make both tests pass, by refusing all sound folders too. It would tell nothing apart: the steps of that upgrade already say to mount the disks first. It was not built.
A read of a lost id could ask the providers, but 0.2.0 told them no key, so the order could not come back with it.

What has changed is that an upgrade's first start [answers no 404](bug-folders-under-mount-points.md) until both providers have taken its fence. That covers old folders that are started after the true ones were upgraded.

**Second reading,** by a model that wrote none of it. The proof holds for what the two tests ask: no start can refuse every such folder and take every sound one. I did not check the table against 0.2.0's source.
It covers only the worst case. An archive, a feed, or an order that was open at t can tell other runs apart, and the table leaves the first two out. Nor does it show that a lost order must read 404: see [K5's second reading](bug-folders-under-mount-points.md#second-reading).

A shard that has been upgraded now [answers 503 for any unknown id from before that](../gaps-in-a-history.md). That was not tried on folders of 0.2.0. The orders are still lost, and the start is still not refused.
