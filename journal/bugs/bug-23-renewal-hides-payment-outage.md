# A renewal hid a payment outage

**Found by** an independent model tester of the saga.

**How it showed.** An order at the warehouse was replayed while payment was down. It read `delayed`, attempt 1, through six budgets, and could not be cancelled.

**Cause.** A renewal begins with a void, and an undo has no budget and reports no delay. Intake also dropped payment's delays as news of an earlier step, and read the warehouse's outage clock.

**Fix.** During a renewal the order counts on payment's clock, and its attempt carries on when the clock changes. A replay that waits for a void has the retry budget. The void stays owed when the replay gives up.

**Wrong guess.** Giving the void's task a budget looked simplest. But a replay can come when that task is already queued, as after an authorization in doubt, and a task behind a shut gate
never fails. So the budget is the waiting step's. It runs on the void's own failures, and `ReversalWaits` looks at each waiting order once a round for as long as voids are down for everyone.

**Tests.** `RenewalTest.aRenewalShowsWhyItWaitsAndGetsStuck` and `manyRenewalsAtOnceGetStuckWhileVoidsAreDown`. `ChoreographyTest` now fails follow-ups too.

**Cost.** One small row for each renewal, and a write for each round of back-off while voids are down.
