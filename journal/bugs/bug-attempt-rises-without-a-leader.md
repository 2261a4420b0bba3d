# `attempt` rose for ever while a step had no leader

**Found by** seed 8006172. [Our own fix](bug-attempt-stands-still.md) made it.

**How it showed.** An order's call failed, and then payment's service lost its majority for 22 s. With a budget of 1 s, the order read `pending` at attempt 6. No attempt was being made.

**Cause.** Intake counts the rounds in which it hears nothing, since an order may be waiting for the retries' share. It can't tell that from a step with no leader, and it never stopped.

**Fix.** A step gives up at the end of the budget, so intake counts no silent round past it. A shard notes the budget whenever it hears of a failed call.

**Test.** `LostPeersTest.anOrderWhoseStepHasNoNodesCountsNoRoundsPastItsBudget`, which read attempt 7 for 3 or 4 before.

## Up to the budget (K24)

Such rounds still counted until the budget's end, and the reason stayed that of the last call.

**Fix.** A step that has calls to try again now tells of its outage clock every second, also while that clock stands still. Intake notes when it last heard. After 2.5 s of quiet it counts no round, and after 10 s the reason is `delayed`.
When the step is back, the count goes on from where it stood. This needs cluster version 5, since a step of 0.4.0 is always quiet.

| Other option | Why not |
|---|---|
| Count no silent rounds | [The earlier bug](bug-attempt-stands-still.md) returns |
| Have the step report each order's round | A write for each waiting order and round |
| Ask whether the step's group has a leader | A leader whose group has no fence makes no calls either |

**Tests.** `CostOfAnOutageTest.theAttemptStandsStillWhileItsStepHasNoNodes` and `noProviderIsBlamedWhileTheStepHasNoNodes`. On real processes, `experiments/finds/money/holds.py leaderless` (at commit 185d7e7a).

**What went wrong.** The simulation passed and the script still failed. A call that failed in its store's first second left the time of hearing at 0, which stands for a step of 0.4.0.

**Cost.** One event a second from each step that has retries. A round that ends just as the leader dies can still count. Rounds that nobody had read before a gap count only at the order's next failure.
