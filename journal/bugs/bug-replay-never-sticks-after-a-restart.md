# After a restart, the replay of a booked order never got stuck

**Found by** an independent model tester of the fixes for restores, on real processes.

**How it showed.** An order was stuck on a booking in doubt, and all nodes restarted. Its replay in a later outage read `replaying` throughout, and each read took 2 s.

**Cause.** Its look-up had shown the booking, so intake took it for an order that was catching up with a forgotten ending, and set its step going again each time that it gave up.

**Fix.** An order that an operator has replayed since the cold start is not catching up, unless a capture has been sent.

**Test.** `ForgottenEndingTest.thatReplayGetsStuckInAnOutageLikeAnyOther`.
