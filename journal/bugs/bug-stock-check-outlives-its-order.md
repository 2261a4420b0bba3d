# A stock check sent metadata after an erasure

K27, found by [a script of seed 8771252](bug-check-after-an-erasure.md).

**How it showed.** A refused check was tried again after its order had finished and its customer had been erased.

**Cause.** A check was tried for a minute, with its own copy of the basket, while its order waits for only a second.

**Fix.** The check's deadline is that second. An order can be cancelled and erased within it, so an erasure waits until intake has stopped waiting for the check.
The second counts from the order's stamp, since with `--service-nodes` the event may be late. If stock's clock is a second ahead of intake's, no check is sent, and the order goes on without.

**Test.** `SoldOutTest.aCheckIsNotSentOnceItsOrderHasGoneOn`, and `ErasureTest.noStockCheckSendsMetadataAfterTheErasure`, which was expected to fail.

**Cost.** A node that has not yet heard the provider's time sends no check, and the order goes on after its second.
