# An erased address stayed in the logs while payment was down

**Found by** a model tester, on real processes. It is K80.

**How it showed.** An order was cancelled and erased in an outage. Its address was in new segments of the log until payment was back.

**Cause.** The cancellation's note waited for payment. Its row has no basket, but its task in memory kept the order's old slot, and each try logged that slot again.

**Fix.** A follow-up call that leaves from a spilled slot takes along only what its row holds. A healthy order's calls leave from a live slot, and pay for one test of a flag.

**Test.** `ErasureTest.anOrderThatWasCancelledInAnOutageLeavesTheLogsWhilePaymentIsStillDown` was expected to fail, and passes.
