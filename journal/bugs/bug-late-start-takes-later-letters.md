# A job's start that came late cancelled orders that were parked after the job began

**Found by** an independent model tester of the API's edge, as a lead. It then showed on real processes.

**How it showed.** A bulk cancellation without a preview reached one shard's leader 1.5 s late, over a slow link. Of its 29 orders, 2 still had retry budget 0.3 s after the job's `started_at`.
A node that stands still between two shards' starts does the same, for any length of time.

**Cause.** Each shard took the letters that it had when the start reached it.

**Fix.** Such a job first counts the letters in every shard, and then starts as one with a preview does. A shard that missed the count gets no part, and the answer is 503.
An age in the request would not have helped, since a packet's delay shows on no one clock, and the asking node's time of day may be wrong.

**Tests.** `JobsTest.aStartThatArrivesLateCanTakeOnlyWhatWasParkedBeforeAnyShardBegan`, and the one after it.

**Cost.** One more request to each shard: with 4,000 simulated shards that take 10 ms each, a start takes 1.26 s and not 0.63 s. While a shard is silent, the 503 can take twice as long.
