# A restore forgets a dismissal that was made while payment was down

This was open in 0.3.0, and [notes](../notes.md) have fixed it.

**Found by** an independent model tester of the operator's tools, on real processes. [The first fix](bug-restore-forgets-dismissal.md) had left it, but the manual promised otherwise.

**How it shows.** A failed capture is dismissed while payment is down, and the nodes are restored before it returns. The dead letter is back, and its replay authorizes and captures.

**Cause.** The only mark is a void at payment. Without it, the backup and both ledgers are the same as if nobody had dismissed anything.

**Considered, and not built for lack of time.** A second mark at the warehouse needs a new event and a mark that doesn't read as a cancellation, and each replay of a capture after a restart would wait for the warehouse. It would still
fail with both providers down. Answering the dismissal only once the mark has arrived needs news of that from payment's step, and leaves the order as open to a replay meanwhile.

**Test.** `RenewalTest.norOneWhoseMarkHadNotReachedPayment` is expected to fail. The README and the runbook now say to repeat recent dismissals after a restore.
