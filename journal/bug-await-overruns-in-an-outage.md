# The Java client's waits overran their time by 10 s in an outage

**Found by** an independent model tester of the clients, on real processes. With two of three nodes frozen, `awaitFinal` with a time-out of 1 s threw after 9.7, 10.5 and 6.4 s.

**Cause.** The time-out only set what each try asked the node to wait. The tries and their resends went on as for any call.

**Fix.** The caller gives up 3 s after the time is up, and throws. It can't be sooner without failing healthy waits: their last read ends only once the time is up, and may meet an election. To return the last version seen would pass it off as current.
The same case then threw after 4.0 s, three times.

**Test.** `OrderClientTest.aWaitThatNobodyAnswersEndsSoonAfterItsTime`.

**Cost.** A wait whose last read takes over 3 s now throws, where a resend might have been answered.
