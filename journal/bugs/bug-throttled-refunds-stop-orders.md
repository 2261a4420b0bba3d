# Throttled refunds stopped every new order

**Found by** a model tester, on real processes. It is K122, and is fixed.

**How it showed.** Payment limited refunds to 5 a second, and a shop refunded 1,000 orders. Not one of 400 new orders was authorized in 75 s, although payment refused no authorization.

**Cause.** The gate had one rate for all of a provider's operations. The refunds' 429s cut it to what was served, and as urgent calls the refunds then took all of it.

**The same mistake elsewhere.** Urgent calls could also take all of a limit that really is shared, or one urgent operation all of it from another. Calls that hang could take every connection.

**Fix.** [Only the operations that meet 429s share a rate](../whose-limit.md). Of that rate, urgent calls take at most three in four while others wait, and urgent operations take turns.
Once calls other than new orders' hold 60% of the connections, an operation that has a tenth gets no more of those.

**Tests.** `StarvationTest`. Nine of its cases were run on the old gate, and all nine failed.

**Cost.** A batch of follow-ups drains up to a quarter slower at a provider that is full. While one operation is throttled, a jump from no orders to 3,000 a second waits up to 2 s in the test model. Each call makes a few more comparisons.
