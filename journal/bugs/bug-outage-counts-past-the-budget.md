# An outage raised `attempt` for an order that its step never had

**Found by** seed 8126010.

**How it showed.** The warehouse's adapter had lost its fences, so the warehouse counted as down. With a budget of 1 s, an order read `pending` at attempt 6.

**Wrong guess.** We first suspected that a call which waits for a lost fence is never given up. A trace showed that stock had no call for the order at all.

**Cause.** Stock's rules were poisoned for that customer. They threw five times on the order's event, and also when they were to park it, so the event
waited 17 s for its next try. Meanwhile intake derived the order's rounds from the step's outage clock, with no end.
[An earlier fix](bug-attempt-rises-without-a-leader.md) had stopped silent rounds at the budget, and missed this second way of counting.

**Fix.** The outage clock carries the budget, and counts no rounds past it. A plain cap would take back an attempt that a reader had seen when
the budget is lowered, or at an upgrade. So the clock also says from which reading the budget has held, and earlier rounds stay.

**What is left.** An order whose event can be neither handled nor parked stays `pending` until the rules work again. The node logs what they threw.

**Test.** `RetryBudgetTest.anOutageCountsNoRoundsPastTheBudgetForAnOrderThatItsStepHasNotTaken`, which read attempt 9 for 3 before.
