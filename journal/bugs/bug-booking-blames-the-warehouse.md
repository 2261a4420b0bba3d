# A booked order went on blaming the warehouse

**Found by** an independent model tester of the late fixes.

**How it showed.** A booking that had first been refused then waited five minutes for payment's time. It read `warehouse_unavailable` throughout, with the warehouse healthy.

**Cause.** Only the next step or the order's end cleared a reason. News that is set aside does neither.

**Fix.** Setting a step's news aside clears that step's reason, and the order reads `delayed` after 10 s. The same holds for a decline that waits for the warehouse.

**Test.** `UncheckedClockTest.aBookingThatWaitsForTheTimeNeedsNoOperator`, which now checks the reason, and failed on it before.

**Cost.** One write.
