# A stopped bulk cancellation started again

**Found by** an independent model tester of the operator's tools.

**How it showed.** A job started while two shards were away (503). Its parts elsewhere finished, the shards returned, and an operator stopped it.
The first caller then repeated its request, as it had been told to, and the spared orders were cancelled. With no stop, the repeat also cancelled orders that were placed after the job's start.

**Cause.** A stop marked only parts that were running. Here none was, so nothing barred the repeat. A late shard took its bound on letters from the moment of the repeat.

**Fix.** A stop that finds shards without the job writes a stopped part there, which is also logged. A late shard without a preview is given the job's `started_at`, and leaves letters parked after it.

**What is left.** That bound compares two nodes' clocks. A shard that was away has no letter number from the job's start, and keeping every shard's number in every other would not help, since it could not be asked. A job with a `preview`, as the console and the command line start, needs no clock.

**Test.** `OperatorActionsTest`.
