# `attempt` rose for ever while a step had no leader

**Found by** seed 8006172. [Our own fix](bug-attempt-stands-still.md) made it.

**How it showed.** An order's call failed, and then payment's service lost its majority for 22 s. With a budget of 1 s, the order read `pending` at attempt 6. No attempt was being made.

**Cause.** Intake counts the rounds in which it hears nothing, since an order may be waiting for the retries' share. It can't tell that from a step with no leader, and it never stopped.

**Fix.** A step gives up at the end of the budget, so intake counts no silent round past it. A shard notes the budget whenever it hears of a failed call.

**What is left.** Up to the budget, such rounds still count, and the reason stays that of the last call. The step's own budget stands still without a leader, so the order may be tried for up to another budget.

**Test.** `LostPeersTest.anOrderWhoseStepHasNoNodesCountsNoRoundsPastItsBudget`, which read attempt 7 for 3 or 4 before.
