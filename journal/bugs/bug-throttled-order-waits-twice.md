# An order that kept getting a proxy's 429 stood aside twice

**Found by** a model that compared a changed test with the manual.

**How it showed.** With a budget of 10 s, such an order was stuck after 41 s, where the manual's waits allow about 23. `BadOrdersTest` had been given 15 s more to pass.

**Cause.** A 429 that doesn't name its key [costs a look-up](bug-limiter-livelock.md). The order served its whole wait before that look-up, and again after it, also on top of its back-off.

**Fix.** It serves half before, and half after, but no more than the usual longest pause.

**Test.** `BadOrdersTest.aFewOrdersThatAreAlwaysThrottledHoldUpNoOther`, which has its first 25 s again.

**Cost.** Such an order is tried up to twice as often, as the manual says.
