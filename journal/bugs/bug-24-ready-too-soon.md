# `/readyz` said 200 too soon, and `/healthz` said 200 for nothing

**Found by** an independent model tester of the operator's tools, and for `/healthz` by the journal.

**How it showed.** A founder on an old backup was ready for under a second before it learnt of the replicas that it had been given since. Stopping the next node then
stopped three shards. Tried as a loss of data in the simulated directory, with a third node behind and the second disk emptied on that 200, it is one.

**Cause.** Readiness judged only the replicas that the stored map names. Health judged nothing.

**Fix.** A node is unready until it is confirmed: it has heard, since it started, from a node whose map a working directory stands behind, and has that map.
`/healthz` is 503 while no replica of intake here knows a leader, unless some shard lives elsewhere and other nodes are heard. `/livez` is what `/healthz` was.

**Tests.** `IdentityTest.aFounderOnAnOldDiskIsNotReadyUntil…`, and two cases of `MembersTest`.

**Cost.** After a start of all nodes none is ready until the directory has a leader, though shards may serve before that. A liveness probe must move to `/livez`.

**Second fix.** A new model tester killed all but one node of each of two trios. The two heard each other, and said 200 to both probes while every read got 503. A node with no led replica of intake
now asks for a shard's leader once a second (`ShardProbe`), and is healthy only if one answers. A replica without a leader makes its node unready, so `/readyz` is 503 during an election too.
Tests: `MembersTest.twoNodesThatHearOnlyEachOtherAreNeitherHealthyNorReady` and `aNodeThatCanServeNothing…`.
