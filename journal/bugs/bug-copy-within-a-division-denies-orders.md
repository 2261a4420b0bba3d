# A copy from within a split's division denied orders while the providers were down

**Found by** a model tester of [the fix of K5](bug-folders-under-mount-points.md), by reading. It was reproduced only in the simulation.

**How it showed.** All nodes started on a copy that was taken while a split divided a shard's rows, the providers were down, and the first leader was paused before it had finished. Later orders read 404.

**Cause.** A cold start is recorded in two places. `ForkedFence`, which serves a leader that is still dividing, drew a new fence and left the row vouched for.

**Fix.** It clears that mark too.

**Test.** `DivisionTest.aCopyFromWithinADivisionClosesThoughItsFirstLeadersOnlyTookAStep`, with the providers down.
