# A split of large stuck orders outlasted the election timeout (B63)

**Found by** a model tester, on 0.6.0.

**How it showed.** A shard with 9,000 stuck orders of 250 kB and 18,000 unsent events was split. Its halves divided their rows three times, through three terms, and a small order took 2.6 s.

**Cause.** One transaction read the row of each of the child's parked orders, and every waiting event. The loop sent no heartbeat meanwhile, and the next leader began again.

**Fix.** A service's `Divider` reads those rows ahead, in the division's steps of at most 1 MiB or 20 ms, and remembers the little that it needs of each. Such a step writes nothing, so the next follows without waiting for a commit. An order with work outstanding is now read once, and not twice.

**Test.** `UnboundedWorkTest.aSplitReadsLargeStuckOrdersInSteps`, which was expected to fail.

**Cost.** The same bytes are still read, and the halves serve nobody meanwhile. Only the node's other shards, and its heartbeats, no longer wait.
