# A restore of one node after another can go unnoticed

**Found by** an independent model tester of the fixes to storage.

**How it showed.** Node 2 was restored, caught up, and was then cut off. A stuck order was replayed and charged. The other two nodes were restored, and the links healed. Nothing was looked up, and the order was cancelled with its capture standing.

**Cause.** One replica that had stayed up vouched for its whole group, though the other two can commit without it. A leader that had been frozen even went on in its old term, to which its restored peers had gone back.

**Fix.** A replica that starts trusts the log only if every majority has a voter that stayed up, which for three is both peers. Otherwise its votes say so, and whoever they elect starts cold. If a peer did stay up, the replica also opens
its gate one term later, which deposes that peer. A node that is gone vouches for nothing.

**Wrong guess.** Let the replica that stayed up withdraw once both peers have begun new lives. It may hear from only one of them, and after a freeze it reads a dead leader's heartbeats out of order. The starter hears from both.

**Tests.** `ColdStartTest.aReplicaThatWasCutOffBeforeItsPeersWereRestoredVouchesForNothing` and `aLeaderThatSleptThroughItsPeersRestoreStartsCold` failed before. `aRollingRestartIsNoColdStart` guards the cost.

On real processes, with the leader or a follower frozen through the restore, a charged order stayed `stuck` and `uncharged` before. It now ends `confirmed`.

**Cost.** A restart of two of a shard's nodes at once is now a cold start too: open orders are looked up, and read `charge: unknown` until then. Votes have a new field.
The outside check's `partitions` then broke its row P23, with 1,618 look-ups against 600, in the fault that restarts two nodes. Most came from [a second cold start](bug-second-cold-start.md). With that mended, one run on a crowded machine counted 500 and 571, and `elastic` 354 and 523.
