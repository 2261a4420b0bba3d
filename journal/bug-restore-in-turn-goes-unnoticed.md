# A restore of one node after another can go unnoticed

**Found by** an independent model tester of the fixes to storage. It is open, for lack of time.

**How it showed.** Node 2 was restored, caught up, and was then cut off. A stuck order was replayed and charged. The other two nodes were restored, and the links healed. Nothing was looked up, and the order was cancelled with its capture standing.
The runbook says to stop every node first.

**Cause, as read.** A replica that has once stayed up vouches for its group for as long as it runs, though it may be behind and both peers may have restarted.

**Idea.** Stop vouching once every other voter has begun a new life since this replica last heard a leader.

**Test.** `ColdStartTest.norDoesOneThatWasCutOffBeforeItsPeersWereRestored` is expected to fail.
