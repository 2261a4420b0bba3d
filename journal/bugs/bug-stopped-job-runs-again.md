# A stopped bulk cancellation started again

**Found by** an independent model tester of the operator's tools.

**How it showed.** A job started while two shards were away (503). Its parts elsewhere finished, the shards returned, and an operator stopped it.
The first caller then repeated its request, as it had been told to, and the spared orders were cancelled. With no stop, the repeat also cancelled orders that were placed after the job's start.

**Cause.** A stop marked only parts that were running. Here none was, so nothing barred the repeat. A late shard took its bound on letters from the moment of the repeat.

**Fix.** A stop that finds shards without the job writes a stopped part there, which is also logged. A late shard without a preview is given the job's `started_at`, and leaves letters parked after it.

**Test.** `OperatorActionsTest`.

## The bound compared two clocks (K25)

A late shard whose clock was behind still took orders that were parked after the start. We had thought that no number could replace the time, since a shard that is away can't be asked.
But a job with a key starts only once every shard has said that it lacks that job. From cluster version 5 each shard then keeps a count under a random id, and the job's parts keep the id for any shard that misses the start.

Our first try kept the count of the next round, and started nothing unless all shards had answered that too. Six tests rightly expect a repeat to complete such a job.

**Test.** `OperatorActionsTest.aShardThatStartsAJobLateLeavesWhatWasParkedMeanwhileThoughItsClockIsBehind`.

**Cost.** One more write in each shard for a job. A late shard that has no count takes nothing. That follows a restore, or a hundred more requests that started nothing there. A job from before cluster version 5 still goes by the clock.
