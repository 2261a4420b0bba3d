# When only some orders failed, `attempt` stood still

**Found by** an independent model tester of the connectors, on real processes. Release 0.2.0 has it too.

**How it showed.** Payment refused one item, in half of 100 orders a second. After a minute, 212 of 310 such orders showed too low an attempt. One was 43 s old and at attempt 2, where 6 was due.

**Cause.** Rounds were counted while the operation was down, or when the order's own call failed. Here the operation was up, and the calls waited for the retries' share.

**Fix.** Intake notes on its elapsed time since when an order's own calls have failed. A read that finds a round gone by with no news writes the new attempt, and a waiting read is woken for it.

**Test.** `BadOrdersTest.anOrderThatWaitsForTheRetriesShareCountsItsRounds`, which read attempt 2 for 5 before.

**Cost.** One more field in an open order, and a write for each round of such an order that somebody reads.
