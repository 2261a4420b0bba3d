# A lost void closed a whole shard (B70)

**Found by** a model tester.

**How it showed.** The Stripe adapter's database was restored to a time before a void. The order's next authorization was blocked as a duplicate of its own first, which closed the shard, and did so again after each recovery.

**Cause.** The adapter read only the intents that no key had, so the guard went by a row that Stripe would have contradicted.

**Fix.** `Reconciler` reads each intent that the rows show as standing before an authorization, and stores a void for one that has ended. That void is listed right after its hold, since the nodes take an undo to be of the latest hold before it.

**Test.** `RestoredDatabaseTest.aHoldWhoseVoidIsLostBlocksNoLaterOne`.

**Cost.** One more query for each authorization, and one request to Stripe before a block.

**What the fix broke.** A model tester dumped the database while a void was at Stripe, and restored it once the order had its next hold. Recovery now looks up an order that only waits, so it put that hold back, and then closed the void's key. The void's verdict drew the highest version, and seemed to undo the hold that stood. The order read `stuck` and `hold: none`, and its replay cancelled the good hold.
A look-up now lists an undo just before the next answered call of the kind that it undoes, if its version would put it later. Listing every undo right after its own call would have put a challenge's void before the resumes, which the nodes then ignore. The rows are unchanged, and a look-up makes one subquery for each undo. `RestoredDatabaseTest.aVoidWhoseVerdictIsLostIsListedBeforeTheNextHold` shows it.
