# A job that had done all its work read `stopped`, and "never reached" some shards

**Found by** an independent model tester of the operator's tools.

**How it showed.** A cancellation waited in one shard while a script started 100 other jobs. The shards that had finished it dropped it, so its counts fell and it ended as `stopped`. A repeat of its key would have started it again there.

**Cause.** Each shard keeps 100 jobs, whatever the others do, and a part that was dropped looked like one that never arrived.

**Fix.** A part that leaves the job book is kept beside the log of actions, for as long as the action that displaced it. A read or a start by id finds it there, and a list asks again for the jobs that some shard lacks.
Letting a shard only say how far back its book goes would have left "forgotten" and "never got it" apart by guesswork.

**Test.** `OperatorActionsTest.aJobIsWholeThoughSomeShardsHaveHadAHundredSince`.

**Not done.** `/v1/actions` gives only the latest 100, as the manual says. A cursor would be a new feature.
