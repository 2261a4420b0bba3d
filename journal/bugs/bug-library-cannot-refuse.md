# An adapter on the library could not turn a call down

**Found by** a model tester, on real processes ([the finds](../../experiments/finds/deliberate-acts/REPORT.md)).

**How it showed.** A warehouse refused to cancel a booking. After over five minutes the letter read "no known outcome", `dismiss` got 409, and the order kept its hold and stock.

**Cause.** The contract has 400 with `not_executed` for that, but no `ProviderFailure` led to it.

**Fix.** The kind `REFUSED` frees the key and gives that answer, if `prepare` or `execute` throws it. From `settle` it stays a doubt, since the first request may have executed. So it does while an undo closes the key that it undoes.
The tester's `WarehouseAdapter.java` now throws it for the warehouse's 409.

**Test.** `WarehouseBackendTest.anUndoIsTurnedDownUnlessAnEarlierTryMayHaveExecuted`.

**Found on the way.** The script then hung, since a fix of K15 had just added the booking's deadline to its plan, and that adapter passes a plan's fields on to its warehouse. The deadline is still stored there, but an action gets its plan back as it made it.
