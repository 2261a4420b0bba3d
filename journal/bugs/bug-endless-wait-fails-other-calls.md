# One wait without a limit failed every open call of the Java client

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** `awaitFinal` with `ChronoUnit.FOREVER` made most other threads' calls throw, and a `place` return `Undecided`.

**Cause.** The time that was left was worked out on the loop that all calls share, and overflowed there. A null time-out, or an order with no id, would have thrown there too.

**Fix.** The caller's own thread bounds the time-out and builds the request once.

**Test.** `OrderClientTest.aWaitWithoutALimitOrWithNoneFailsNoOtherCall`.

**Cost.** None.
