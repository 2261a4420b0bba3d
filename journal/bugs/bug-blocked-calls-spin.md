# A warehouse whose clock was ahead had every order call it once a second

**Found by** an independent model tester who checked a record of clients' requests. The fix of bug 13 had caused it.

**How it showed.** The warehouse was an hour ahead of payment, and holds lasted 30 minutes. It took every `Execute-Before` for past, and blocked 10,782 calls for 200 orders in 50 s.
No order stuck, and `status` called the warehouse `ok`.

**Cause.** A blocked call was put off for a second, on the guess that the node would then find the hold ended too. That spent no budget.

**Fix.** If the hold has not ended by payment's clock, the call counts as failed. It backs off, and its dead letter says to check the provider's clock.

**Test.** `UncheckedClockTest.aWarehouseThatFindsEveryHoldEndedIsBackedOffFromAndNamed`.

**What a tester of that fix found.** A call with no deadline, such as `authorize`, was still sent again at once for ever. It now backs off too (`ClosedKeysTest.aProviderThatBlocksEveryKeyIsBackedOffFrom`).

The gate did not count blocked calls, so the console gave the all-clear while all 304 were blocked. They are now failures there too, and
the operation is found down as in any outage (`aWarehouseThatBlocksEveryCallIsFoundDown`).

The fix also blamed a healthy warehouse after a restore. Look-ups don't list closed keys, so a step sends those again, and each cost a round of back-off: 45 s of 429s before the restore
left 2 of 3 orders stuck. Leaping over keys would not be safe, since it could pass a call that is still on its way. So after a reconciling look-up 256 blocked keys are no failure,
unless the answer's `Date` shows the hold ended (`ClosedKeysTest`). A warehouse that is ahead and hides it then gets 256 calls for each order that was open at a restart of all nodes.
If the leader changes with such a call in flight, the order's further keys count as failures.

**The excuse was too wide.** An independent model tester of the gate found that a call with no deadline had it in any store that had ever started cold: 100 new orders drew 25,763 calls. The step now says whether its order is older than a cold start. A newer order that is
blocked also ends the excuse for the old ones, until the operation gives a verdict. The tester's script now counts 261 calls. The tests are `ClosedKeysTest.alsoAfterARestartOfAllNodes` and `aNewOrderShowsThatAnOldOnesKeysAreBlockedWithoutCause`.

**One order is enough to find out.** Old orders still drew 256 calls each. Until an operation has given a verdict in a term, one of them now runs through its keys and the others back off, which spends no budget (`BlockedKeys`). If that
one is blocked 257 times, every call that is blocked counts as failed until a verdict comes. In `ClosedKeysTest.soDoesTheFirstOfManyOldOnes` 40 orders drew 10,311 calls before, and now under 1,056. On real processes 100 old orders drew 14,364 calls in 100 s before, and 1,015 after.

It costs time after a restore: orders with closed keys wait for a shard's first verdict, and for up to a minute more. If the first order had over 256 keys closed, the others can get stuck too.

**What can't be had.** For that one order, a healthy provider that has closed n keys and a faulty one give the same first n answers, and the copy doesn't say what n is. Any earlier back-off would stick sound orders after a restore.
`anOldOrderAloneIsBackedOffToo` is expected to fail.
