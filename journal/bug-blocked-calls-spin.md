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

**What can't be had.** With old orders alone, a healthy provider that has closed n keys and a faulty one give the same first n answers, and the copy doesn't say what n is. Any earlier back-off would stick sound orders after a restore.
`anOldOrderAloneIsBackedOffToo` is expected to fail.
