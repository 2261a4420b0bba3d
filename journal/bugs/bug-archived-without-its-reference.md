# A charged order had no payment reference after a restore

**Found by** seed 31000000179, in an early form of the [seeds with extras](../seeds-with-extras.md).

**How it showed.** An order read `charged` with a null `payment_reference`, for good.

**Cause.** Intake's handler threw on the news of the hold, and also when it tried to file a dead letter, so that news waited for a retry. Later news finished the order, which left for the archive.
A recovery drops the events that wait, and reads the providers' records only into orders that are on the nodes.

We first suspected the raise of the cluster version, which fell between the hold and the capture. A trace of the order's changes showed that the recovery had never touched it.

**Fix.** An order without a reference stays on the nodes while news of its hold waits for a retry.

**Test.** `PaymentReferenceTest.anOrderThatFinishesWhileTheNewsOfItsHoldWaitsForARetryHasItsReferenceAfterARestore` fails without the fix. It was not run on real processes, which have no drill for intake.
