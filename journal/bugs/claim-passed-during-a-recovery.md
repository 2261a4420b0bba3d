# After a restore, a customer could pass a claim's limit

**Found by** its author, who stated it as an edge of the guarantees. A model tester showed that it need not stay (B93).

**How it showed.** A shard opens even if a provider's answers about some lost orders can't be used yet. Those orders' units did not count until then, so their customers could claim them once more.

**Cause.** A lost order's claims come back with the memo of its booking, which only its look-up gives. We had thought that waiting for that would hold up every new order.

**Fix.** A new order gets 503 only if it has a claim, and its own customer has an order that is undecided or that waits for the archive. If the providers have deleted calls, nothing names the lost orders' customers, so all of a shard's claims wait until its archive has been searched.

**Test.** `ClaimsTest.whileALostOrderIsUndecidedOnlyItsCustomersClaimsWait`.

**Cost.** In a shard that has ever been recovered, an order with a claim makes one more short scan.
