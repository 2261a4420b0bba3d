# A stuck order was charged if the retry budget was raised before a restore

**Found by** a model tester, on real processes (B29).

**How it showed.** An order timed out in its wait while no provider took notes, and read `stuck` after a budget of 8 s. The operator raised the budget to 15 minutes, and restored to before the outage. The order read `pending`, and was charged with no replay.

**Cause.** A recovery [parked the waiting orders](../stuck-in-a-wait.md) whose timeout lay a whole budget back. It went by today's budget, and the one that counts is the lost history's.

| Option | Verdict |
|---|---|
| Keep the lowest budget that was ever set | A change with no adapter up takes effect and is not recorded, which is the very outage in question. Copied folders would lack it |
| A least time before an order in a wait is stuck, whatever the budget | A short budget would not be kept |
| **Park every order whose moment has come** | Chosen. The recovery no longer reads the setting |

**Cost.** The waits that ran out in the last budget before a recovery, 15 minutes by default, now need the usual replay too.

**What it allowed.** An order whose pass or cancellation reaches no provider now reads `stuck` once the time of its wait is up. Before, it never did.

**Tests.** `HeldUpWaitsTest.itAlsoStaysStuckIfTheBudgetIsRaisedBeforeTheRestore` and `anOrderWhosePassOrCancellationReachesNoProviderIsStuckOnceItsWaitIsUp`. The scripts are `stuck_order_is_charged_after_a_change_of_budget.py` and `unheard_pass_is_never_stuck.py` in `experiments/finds/0.7.0/waits-and-refunds`.
