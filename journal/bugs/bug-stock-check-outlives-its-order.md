# A stock check sent metadata after an erasure

K27, found by [a script of seed 8771252](bug-check-after-an-erasure.md).

**How it showed.** A refused check was tried again after its order had finished and its customer had been erased.

**Cause.** A check was tried for a minute, with its own copy of the basket, while its order waits for only a second.

**Fix.** The check's deadline is that second. Only an order that is cancelled and erased within its first second can still be followed by its check.

**Test.** `SoldOutTest.aCheckIsNotSentOnceItsOrderHasGoneOn`.

**Cost.** A node that has not yet heard the provider's time sends no check, and the order goes on after its second.
