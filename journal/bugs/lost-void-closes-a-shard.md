# A lost void closed a whole shard (B70)

**Found by** a model tester.

**How it showed.** The Stripe adapter's database was restored to a time before a void. The order's next authorization was blocked as a duplicate of its own first, which closed the shard, and did so again after each recovery.

**Cause.** The adapter read only the intents that no key had, so the guard went by a row that Stripe would have contradicted.

**Fix.** `Reconciler` reads each intent that the rows show as standing before an authorization, and stores a void for one that has ended. That void is listed right after its hold, since the nodes take an undo to be of the latest hold before it.

**Test.** `RestoredDatabaseTest.aHoldWhoseVoidIsLostBlocksNoLaterOne`.

**Cost.** One more query for each authorization, and one request to Stripe before a block.
