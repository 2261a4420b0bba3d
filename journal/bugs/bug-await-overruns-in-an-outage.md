# The Java client's waits overran their time by 10 s in an outage

**Found by** an independent model tester of the clients, on real processes. With two of three nodes frozen, `awaitFinal` with a time-out of 1 s threw after 9.7, 10.5 and 6.4 s.

**Cause.** The time-out only set what each try asked the node to wait. The tries and their resends went on as for any call.

**Fix.** The caller gives up 3 s after the time is up, and throws. It can't be sooner without failing healthy waits: their last read ends only once the time is up, and may meet an election. To return the last version seen would pass it off as current.
The same case then threw after 4.0 s, three times.

**Cost.** A wait whose last read takes over 3 s now throws, where a resend might have been answered.

## The 3 s were not needed

"It can't be sooner" was wrong. It assumed that the read which shows the order unchanged must end at the deadline. Now that read ends 3 s before it, or at once in a shorter wait, and so still has time for an election.
A last poll listens for a change, and is given up at the deadline. The call returns if a node answered in those 3 s, and otherwise throws. Returning the last version in any case would have been simpler, but would hide an outage.

| Time-out | Three real nodes | Two of them frozen |
|---|---|---|
| 0 | Returned after 12 ms | Threw after 1,000 ms |
| 300 ms | 301 ms | 1,000 ms |
| 1 s | 1,000 ms | 1,000 ms |
| 5 s | 5,000 ms | 5,000 ms |

A wait of zero has to be answered once, so the first answer always gets a second. A wait that runs out costs one more request, and a node that fails in its last 3 s goes unnoticed.
The test is `OrderClientTest.aWaitThatNobodyAnswersInTimeThrowsWhenItsTimeIsUp`.
