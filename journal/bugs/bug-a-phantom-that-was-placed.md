# The judge took a placed order for a phantom

**Found by** seed 8222492, one of about 53,000, with each service on nodes of its own.

**How it showed.** After an unannounced rollback and a later restore, the judge reported a cancelled order that nobody had placed, and one order too many without a key.

**Cause.** The first guess was that recovery had made an order up from a look-up. It had not. Between the rollback and the closing of the shard, a shopper sent a lost order's key again, and the old cluster made a second order.
Its 202 was lost. The first recovery cancelled that order with a note, before any forward call, and the second brought it back from the note, without its basket and without the key. The ledger shows the same key digest and total for both orders.
That is what the design asks for, and four other orders of the same run went the same way.

The judge told which request had made an order by its basket or its card. Nobody ever saw either for this order, so it had no request.

**Fix.** The judge also finds a request by the key digest and the total on an order's calls. A first version borrowed the request of another order with that digest, and seed 9500518 soon had a lost order with no such twin. What it allows is unchanged: a key's second order must be called off, have had no effect, and not be what the key returns.

**Test.** `RecoveryTest.aKeysSecondOrderThatNobodyWasToldOfComesBackCancelledAfterAnotherRestore`.
