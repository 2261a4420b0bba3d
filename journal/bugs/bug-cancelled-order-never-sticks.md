# An order whose cancellation had no note never read `stuck`

K90, found by a model tester in release 0.4.0.

**How it showed.** With both providers down, or a free order and the warehouse down, the cancellation got 503. Five retry budgets later the order still read `pending`, with no dead letter.

**Cause.** A step that heard of the wish ended its waiting call, and with it the only thing that counted the budget.

**Fix.** The call is held back until the cancellation has its note. It is not sent, but it keeps its place and its budget. The order also shows the cancellation in `pending_changes`.

A free order's cancellation still needs the warehouse. Payment could take its note, but a free order is promised to make no payment call, and a shop's adapter may rely on that.

**Test.** `WaitingNotesTest.anOrderWhoseCancellationHasNoNoteGetsStuckAndSendsNothing`.

**Cost.** None.
