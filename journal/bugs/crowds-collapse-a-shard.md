# A crowd of reads or replays made a cluster collapse

**Found by** model testers (B50, and probably the undecided orders of B87).

**How it showed.** Shoppers read each order 30 times on a shard that could not carry that. Reads took 25 s, the lead moved 15 times in 50 s, and 83,263 of 109,874 orders were left undecided. A crowd of single replays did the same to a whole cluster.

**Cause.** Only new orders were shed. Every other request was served in full when it was read, so the excess waited in the sockets, where nothing knew its age. Orders and heartbeats waited behind it, callers timed out and sent their requests again, and the node then served requests that nobody was waiting for.

**Fix.** Every request with a key, and every forwarded one, passes through one [queue](../request-queue.md). It gives callers a bounded part of each turn, shares that between the routes, and refuses unparsed what is too old or has lost its caller.

**Tests.** `RequestCrowdTest` has simulated nodes whose work takes time. `RequestQueueTest`, `RefusalsTest` and `PollerTest.aCrowdsSocketsNeitherHoldUpAnotherNorMakeItSeemLate` cover the parts.

**Cost.** A request reads the clock twice more, which I did not measure. Any route can now answer `overloaded`, and in a crowd that answer takes 2 s. A leader's answer has one more field, which release 0.6.0 ignores.
