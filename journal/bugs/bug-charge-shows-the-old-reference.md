# A charged order showed the reference of the hold that had been replaced

Found by seed 9117672 of release 0.4.0.

**How it showed.** A replay renewed a hold whose capture had failed. For six seconds the order read `charged` with the first hold's `payment_reference`.

**Cause.** Intake's handler threw on the news of the renewal, and the news of the capture overtook it.

**Fix.** If such news is parked, the capture clears the reference, and that news sets it later. While it is being retried, [the capture waits](bug-charge-loses-its-reference.md).

**Test.** `NewPaymentTokenTest.aChargeNeverShowsTheReferenceOfTheHoldThatWasReplaced`.

**Cost.** Only the capture of an order that was replayed after its confirmation looks for failed events.
