# A passed challenge was given up while payment was up

**Found by** the model that fixed B29, by reading.

**How it showed.** A question had no answer a minute past the budget, while payment served other orders and some other call of the shard was being retried. The order became stuck, and its passed challenge was voided.

**Cause.** Intake counted any time in which payment told of failing calls, which it does throughout a drain.

**Fix.** Intake gives a challenge up only while payment's outage clock runs, and counts only that clock's time. That is the rule by which a forward call spends its budget. A question that gets its turn has its own last try.

**Test.** `HeldUpWaitsTest.aPassedChallengeIsNotGivenUpWhilePaymentIsUp` failed before.

**Cost.** An order that is held up past its budget is written about once a minute.
