# A charged order lost its payment reference for good

Found by seed 9716530. The clearing dates from [an earlier fix](bug-charge-shows-the-old-reference.md).

**How it showed.** After a loss of power, a capture found its hold expired, and payment made and captured a new one. The order read `charged` with an empty `payment_reference`. No money was wrong.

**Cause.** The capture cleared the reference if the news of the new hold was waiting for a retry, and left it to that news to set it. But `isRetrying` may say yes in error, and the news had been handled already.
It was meant to err only while many events wait. But if its first read threw `NotCached` in a request, it said yes until some event next failed.

**Fix.** On a yes the capture's event is deferred, so the order reads `charging` a little longer. Only news that is parked, which is known exactly, clears the reference. `RetryIndex` reads again after a read that threw.

**Test.** `NewPaymentTokenTest.aChargeKeepsItsReferenceWhileManyOtherEventsWaitForARetry`.
