# A repeated bulk cancellation took orders that were parked after it began

**Found by** an independent model tester of the clients and the API, on real processes, in 2 of 2 runs.

**How it showed.** A keyed job without a preview began while one shard was down. It was sent again while only that shard answered, and cancelled five orders that had been placed since.

**Cause.** "No shard that answered has the job" was taken for "the job is new". A shard that started late also gave its own time as the job's, so a third could start from that.

**Fix.** Such a request starts nothing until the job is found or every shard has answered. A late shard keeps the job's first time.

**Tests.** `JobsTest.aResendStartsNothingWhileOnlySilentShardsKnowSinceWhenItsJobHasRun`, `BulkJobsTest.aShardThatStartsLateTellsWhenTheJobBegan`.

**Cost.** A job with a key and no preview can't begin while a shard is down. One without a key still can.
