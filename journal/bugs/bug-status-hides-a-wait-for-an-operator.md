# `status` hid a wait for an operator

**Found by** a model tester, who followed the manual on real processes.

**How it showed.** A node with [one peer](../sole-witness.md) lost its disk. The gauge of `LarkspurNoLeader` rose, and that alert leads to a table in the runbook. `status` showed `catching up`, for which that table says to wait. The shards would have stayed closed for ever.
The last line of `status` gave the true reason, but not if the sound node had restarted too.

**Cause.** `catching up` stood for every state that had no other name. And `status` and the console gave only the first node's reason, which was then a mere result of the second's.

**Fix.** A node that gives a reason, and copies from no leader, reads `not ready`. That also covers old folders and a node on hold. `status` prints each distinct reason, and the console up to three. The runbook names the word in that table, and under "A disk is lost".

**Tests.** `StatusTest.aWaitForAnOperatorIsNeitherCatchingUpNorHiddenByAnotherNodesDoubt`, a case in `logic.test.js`, and `gone_then_wiped.py --both` in [the finds](../../experiments/finds/one-peer/REPORT.md).

That fix missed the console's own words: it still said "is catching up" beside the reason, and in its table of nodes. It now goes by the same rule as `status`.
"a node that waits for an operator is not said to be catching up" in `console.test.js` failed before. On two real nodes, of which one had lost its disk, the console then gave the reason and "Not ready".
