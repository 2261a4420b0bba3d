# An order that came back from the archive had the wrong `accepted_at`

**Found by** seed 8722307 on `a94ce720f`, which passes there with this fix alone.

**How it showed.** After a rollback, a list showed an order above one with a later `accepted_at`.

**Cause.** A leader's clock had been an hour ahead. Ids never fall, so the ids that followed were ahead of their orders' times, and each row stored by how much. Recovery brings a lost order back from the providers' lists, which have only its id.
The archive had the whole row, but `LostOrders` took only the basket from it.

**Wrong guess.** We took the list to be out of order. It was right, and the time was wrong.

**Fix.** The order gets its time with its basket. It is not shown before then.

**Test.** `ArchiveTest.aLostOrderGetsItsTimeFromTheArchiveThoughItsIdIsAheadOfTheClock`.

**Cost.** None. A lost order that no archive has now [gets its time from its first call's key](../what-no-provider-witnesses.md#too-late-an-accepted_at-k21).
