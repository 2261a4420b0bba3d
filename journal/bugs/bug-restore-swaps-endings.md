# After a restore, `rejected` and `cancelled` swapped

**Found by** seed 500808 in one direction, and by the outside check's `restore` scenario in the other.

**How it showed.** An order that had been cancelled ended `rejected` after a restore. One that had been rejected as undeliverable read `stuck`, an operator cancelled it, and it ended `cancelled`.

| Cause | Fix |
|---|---|
| Payment's step asks only payment, and intake believed its decline at once. The cancellation's only mark was at the warehouse | News of a rejection from before or across a cold start waits for intake's look-up at both providers, and a cancellation's mark wins |
| A declined renewal left the same marks as a cancellation, so a decline that nobody had heard decided between them | Each has a range of tries of its own (`Mark`), in the keys of all three undos |
| A cancellation was taken once one provider had shown that there was no charge. The other may hold the rejection | An order that was stuck in the copy can only have been rejected in a replay. That now leaves a trace at both providers, a mark or a void, and the cancellation waits if it sees one. For any other order it waits for both |
| A stuck order whose call in doubt was turned down could be cancelled | That gets 409 `turned_down`. A replay ends the order |
| Payment gave up a key in doubt that it had not looked up, and a replay tried the card again | After a cold start, a decline of an order that never had a hold stands |

**Wrong guesses.** Making every cancellation wait for both providers. That brought back a part of [an older bug](bug-22-restart-in-an-outage.md), as its script showed. Rejecting such a stuck order with no operator. Its ledger is the same after a plain restart, where only an operator may end `stuck`. Answering its cancellation with a rejected order breaks the promise that an acknowledged cancellation holds.

Seed 701489 then showed a stuck order that a decline's mark rejected with `replays: 0`. The forgotten replay now counts.

**Tests.** `SameEndingTest`.

**Cost.** After a restart of all nodes, an order that got stuck since then can't be cancelled while either provider is down, and a declined order stays pending until both providers have answered, for five minutes at most. Each decline then takes one or two more look-ups. A decline in a replay takes two more calls. One more error code, and one more field in an open order.

**What the fix broke.** An independent model tester of this change restarted 16,000 waiting orders, half to be declined, at a payment provider that took 100 calls a second. 66 declined orders got stuck, because their look-ups had no turn in five minutes. A
rejection now stands after that time, and fresh news from the warehouse doesn't wait at all (`RestartInOutageTest.aDeclineWhoseLookUpGetsNoAnswerNeedsNoOperator`). In that tester's run the extra look-ups also slowed the backlog: 8,293 orders had settled at 376 s, against 12,211. In my one run after the repair none got stuck, but only 6,867 had settled at 376 s, although 11,180 had been authorized or declined: look-ups that are late are partly asked twice, and the declines wait for them.

Payment's step has just read its own ledger, so the second look-up there was waste. Its news of a decline now says if that showed no hold, and intake then asks only the warehouse. If that knows nothing of the order, it is rejected. Any other answer, or none, leaves it to the whole look-up.
The same script then settled 12,393 orders in 377 s, in one run. The test is `RestartInOutageTest.aDeclineAfterARestartCostsPaymentOneLookUp`, which counted 153 requests for 50 orders before. A restart still doubles that backlog's requests to payment, as the step's own look-ups can't be spared.

**What is left.** A declined order whose cancellation only the warehouse knows ends `rejected` if its look-up takes over five minutes. An ending of which no provider has a trace is lost with the time since the backup: a cancellation whose marks had not arrived. A rejection in a replay can still become `cancelled` if its trace had not reached the other provider, the one that turned it down is down after the restore, and an operator cancels the order.
