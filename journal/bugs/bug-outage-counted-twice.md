# An outage that was noticed twice spent its time twice

**Found by** seed 9704150.

**How it showed.** With a budget of 4 s, an order was `stuck` 1.9 s after it had been accepted.

**Cause.** An outage is declared once calls have been held for 3 s, and those seconds are then added to the outage clock. Here the gate
declared one, and reopened 0.1 s later. The adapter had also lost its fences, and another 0.1 s later that wait reached 3 s. So the same
three seconds were added again.

**Fix.** The clock adds only time that has passed since it last ran.

**Test.** `OutageTimerTest.anOutageThatIsNoticedTwiceSpendsItsTimeOnce`.
