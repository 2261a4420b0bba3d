# A drain turned new orders away

**Found by** a model tester on a fleet of twelve one-core machines, which turned 520,395 orders away. It is part of B88. [A second fleet](../fleets-of-0.7.0.md#before-the-changes) repeated it with 120,317.

**How it showed.** A slow node accepted 470 to 940 orders a second of 2,083, and settled 1,030 to 1,530.

**Causes.** The backlog's pace knew nothing of refusals. A loop that never slept still started half of a late backlog's calls. The floor was 1,000 calls a second less the new ones, so each refusal raised it.
And a follower paid for its leaders' drains, and could not slow them.

**Fix.** [A strained node's backlog, and those of its leaders, get only 100 calls a second](../what-a-sale-leaves.md).

**Tests.** `CatchUpTest`, `AdmissionTest.backlogsAreWarnedBeforeAnybodyIsTurnedAway`, `CrawlingRowsTest.aLeaderIsStrainedByThem` and `StrainedFollowerTest`. None joins them up, since simulated nodes never run short of CPU.

**Cost.** A drain takes longer on full nodes. A node that its sale alone overloads holds the backlogs of its shards at the floor until that ends.
