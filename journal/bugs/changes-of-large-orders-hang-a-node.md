# A crowd of changes of large orders hung or crashed nodes

**Found by** a model tester (B61).

**How it showed.** 9,000 passes or cancellations of orders of 253 kB reached one node at once. It used up its direct memory, and then answered nothing.

**Cause.** A change is a tiny request whose answer is the whole order, and only the answers to reads were charged. A connection's unsent bytes were counted only at the flush, after all the answers of a commit had been copied.

**Fix.** `RequestServer` charges the large answer of every request about a bucket, whatever its kind, to the rate and to the budget. If there is no room, the transaction is dropped and the request gets 503. New orders are left out, since their requests have paid.
A change that first waits for a provider's note has been made by then, and its 503 leaves it undecided, as any 503 does. A large answer counts as unsent as soon as it is written.
A step of the list of waits ends after 256 KiB of baskets, and a list that is refused gets 503 and does not pass the shard over.

**Tests.** `ReadFloodTest.aFloodOfCancellationsIsRefusedLikeOneOfReads` and `aStepOfTheListOfWaitsReadsFewLargeOrders`.

**The first fix missed repeats.** A second model tester gave an order of 239 bytes 100 refunds, so that it read as 93 kB, and had 18,000 callers repeat its placement. Two of three nodes with heaps of 819 MB died, in two runs of two.
A repeat's request has not paid for what the order has since become, so its answer is now charged like a change's. Only a request's first answer can count as a repeat: a refusal after the order was made would deny it. The test is `aFloodOfRepeatsIsRefusedLikeOneOfReads`.

**Cost.** A node answers about 130 changes of the largest orders a second, and 16 of one customer's. Orders of under 4 KiB are not counted.

In one run of the tester's crowd of repeats after the fix, all nodes lived and the customer got 4 MB a second, but 2 of 45 orders of other customers still got 503.
