# A replay that waited for a failing void overran its budget

**Found by** an independent model tester of the saga's fixes, on real processes.

**How it showed.** With a budget of 5 s and a void that kept failing, an order's third replay took 81 s and over 90 s to get stuck.

**Cause.** The budget starts at the void's next failure and was judged at the one after. The void kept its own back-off, which had grown to a minute, while the order showed the replay's times.

**Fix.** While a replay waits, the void is tried on the replay's schedule, and at the budget's end.

**Test.** `RenewalTest.aLaterReplayOfARenewalGetsStuckWithinItsBudget`.

**What stays.** The replay waits up to a minute for the void's first attempt. It reads `delayed`, and like any wait for a turn that spends no budget.
