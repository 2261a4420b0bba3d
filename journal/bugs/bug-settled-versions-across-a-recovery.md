# A settled order's version fell, or stood for two contents

**Found by** seeds 8126175 and 7115612, both with services apart. Reading the code for them showed a third fault. All three come from one belief, that recovery has nothing to do with an order which has settled.

| How it showed | Cause | Fix |
|---|---|---|
| A charged order read version 2^43 + 1, and later 2^43 | A second recovery took the order, got no usable answer about it, and opened the shard. Readers were shown the start of the timeline's range *plus* the order's count. The later decision stored the start of the range alone | One function moves a version into a range. A decision stores one more than that |
| Version 4 of a rejected order had one final time before an unannounced rollback, and another after the recovery | Intake took the news of the rejection again before a provider closed the shard. Recovery left the settled order alone, and only the second timeline and later ones moved such versions into their range | Every recovery moves them |
| A cancelled order read `rejected` after a restore, until payment's answers were usable again | The copy revived a rejection that the cluster had dropped. An open shard withheld the orders that recovery had yet to decide, but not those that looked settled | After a restore only a charged order is shown before it is decided |

**Why the first timeline was left out.** An upgrade from 0.3.0 is timeline 1 too, and finished orders should read after it as they did before. There were three ways to tell the two apart:

- Move versions in an upgrade as well. That is the least code, but every stored order would change for no reason.
- Let recoveries begin at timeline 2. That is one line, but operators see the number, and the feed and call keys use it.
- Note the upgrade in the shard's recovery row. This was chosen. The row is in memory, and every request reads it already.

Moving versions only after a rollback that was not announced would not do. A later, announced restore can't know that such a rollback came before it.

**The judge lost an excuse.** It allowed a twin to have shown a higher version than the cluster settled on, if the cluster had been recovered only once. That can't happen now.

**What remains** is the first limit of recovery. Between an unannounced rollback and the closing of the shard, answers are old, and nothing on the nodes can know it.

**Tests.** `RecoveredVersionsTest` has a script for each row, and each failed before the fix. The test of the twin in `BeyondARestoreTest` asserted the fall, and now asserts the rise.
