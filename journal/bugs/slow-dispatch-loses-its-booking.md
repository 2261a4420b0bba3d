# A slow dispatch lost its booking

**Found by** a model tester.

**How it showed.** The warehouse took 4 s to start a parcel, and the shard's leader was killed meanwhile. The order was charged, its next dispatch was answered `nothing`, and the warehouse had no parcel.

**Cause.** The library deleted the kept job as soon as the warehouse answered. The verdict's compare-and-set then lost to the new leader's look-up, which called the parcel off.

**Fix.** The job is deleted in the transaction that stores the verdict `dispatched`, and only if that wins. An order that has met the bug is cured by a replay, whose dispatch [repeats the booking](kept-booking-is-lost-in-a-restore.md).

**Tests.** `KeptJobsTest.aSlowDispatchThatIsCalledOffAsItEndsLeavesTheJobForTheNext` and `aJobThatAnEarlierReleaseHasDeletedTooSoonLeavesOnADispatchThatRepeatsIt`.

**Cost.** None. A dispatch needs one transaction less.
