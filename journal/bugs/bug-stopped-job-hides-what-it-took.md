# A stopped job hid what it had taken

**Found by** a model tester, on real processes ([the finds](../../experiments/finds/deliberate-acts/REPORT.md)).

**How it showed.** With both providers down, `stop` printed "stopped: 0 of 20 done". All 20 orders were cancelled when the providers returned.

**Cause.** An order counts as done only once a provider has its note. Each shard counted those that waited, but no answer had that count.

**Fix.** A job has the field `awaiting`. The commands and the console show it, and the console follows a stopped job until it is 0. A shard keeps such a job longer than others that have ended, since its counts stop when it is displaced.
A shard whose leader still runs 0.4.0 reports none.

**Tests.** `OperatorActionsTest.aStoppedJobCountsTheOrdersThatOnlyWaitForANote`, and "a stopped job shows the orders that it has taken" in `console.test.js`.
