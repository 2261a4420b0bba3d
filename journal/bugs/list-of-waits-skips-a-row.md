# The list of waits skipped rows, and passed its limit

**Found by** model testers (B30 and B78), in [finds 4 and 5](../../experiments/finds/0.7.0/state/REPORT.md).

**How it showed.** A challenge that was asked about between two pages was on neither, and nor was a stuck order that was replayed. `limit=1` gave eight entries.

**Cause.** The list is read from the timer, and a row moved back past the cursor when something came due sooner. The limit was tested only between orders.

**Fix.** An order's listed row never moves back. What is due sooner gets a second row without names, which release 0.6.0 fires and does not list either. A cursor can point into an order.
An index by key was not built, since it costs every waiting order a row, and would have to be filled for the orders of 0.6.0.

**Tests.** Both `noPageMisses…` tests of `HeldUpWaitsTest` that were expected to fail, and `aPageOfWaitsKeepsToItsLimit`, which failed before.

**Cost.** Such an order is listed later than its next moment. The limit is exact only from cluster version 7.
