# A dropped key shipped twice, and a restore lost the reason `duplicate`

**Found by** the model of [the last guard](../last-guard.md), and by a model that read its code. Both are corners of K7.

**How it showed.** An order shipped, its charge was dismissed, and its hold was voided. When its key had been dropped, a repeat got a hold, and shipped again.
Where a repeat was cancelled as a `duplicate`, a restore showed it cancelled with no reason.

**Cause.** Only a free order's `reserve` named the client's key, so the warehouse could not tell that two orders shared one. And a duplicate's note was that of any cancellation.

**Fix.** From cluster version 5, `PaymentAuthorized` takes the digest, the total and the currency to stock, and recovery gives them to a reservation too. The total must go with the digest, since a lost order comes back from the first call that has one.
A duplicate's note has `-duplicate` in its key. A new word for `reason` would have done too, but every reader of notes would have had to learn it.

**Tests.** `DuplicatesTest.aDroppedKeyShipsOnceThoughItsFirstOrderWasNeverPaidFor` and `aDuplicateKeepsItsReasonThroughARestore`. On real processes, `experiments/finds/last-guard/unpaid_key.py` (at commit 185d7e7a).

**Cost.** By their fields, every reservation is about 80 bytes longer, and 20 in the log. The warehouse learns each order's total, and its adapter takes one more lock. A reservation from before version 5 guards only its own order.
