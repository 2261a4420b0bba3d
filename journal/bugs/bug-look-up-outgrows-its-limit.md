# An order's look-up outgrew 256 KiB

K124, found by a model tester in release 0.4.0.

**How it showed.** After 2,300 tries had got 500, the order's refunds were never paid, and after a restore its whole shard stayed closed.

**Cause.** Each try in doubt takes a new key, and a look-up lists them all. An answer that was too large counted as an outage.

**Fix.** A look-up may take all the room that large answers already shared: 8 MiB, divided by the provider's regions. That is about 70,000 tries in one region. One that is larger still counts as unusable, so its call gets a dead letter and recovery passes over that order.

With only that, the shard was still closed after 73 s. Recovery closed each of the 2,300 keys again, one after another. It now closes only the last unanswered try of each call, since a call takes a new key only once its last one can't execute.

This moves the bound and confines the harm, but does not remove the bound. Pages would, and every adapter would have to change for them. Parking a call after so many keys would turn a long outage into dead letters.

**Test.** `UnusableLookUpTest.aRefundOfUnknownOutcomeIsParkedAndGetsNoNewKey`, and `CancelAndRefundTest.recoveryClosesOnlyTheLastKeyOfARefundThatHasFailedOften`.

**Cost.** A node may parse an answer of 8 MiB on its loop. The memory for answers is unchanged.
