# A booking in time with a late answer stays unpaid

**Found by** a model tester, in two runs of two ([the report](../../experiments/finds/late-bookings/REPORT.md)). The warehouse books within the hold and answers after its end, the node restarts meanwhile, and the warehouse refuses to cancel. Two replays leave the order stuck and uncharged.

**Cause,** as read in the code. Since K15's fix, `KeyProtocol.send` moves the key to `CLOSING` without asking `executedAt`, and only a successful `callOff` ends that state.

**Open.** No fix has been tried.
