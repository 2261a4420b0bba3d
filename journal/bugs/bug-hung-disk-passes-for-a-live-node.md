# A node whose disk hung passed for a live one

**Found by** a model tester (K84 and K85).

**How it showed.** With `stores/` hung, a node kept its leads until its unwritten rows reached their limit. From then on up to half of all customers could neither order nor read, while `/healthz` said 200.
A follower whose only disk hung was never replaced, so a peer's restart stopped its shards.

**Cause.** Elections and repairs go by silence, and heartbeats come from the loop, which goes on while other threads wait for the disk. Only the log's sync was watched, and that silenced only replication.

**Fix.** `DiskCalls` knows every call to the data folder that has not returned, on any thread. Once one has lasted 10 s, `HungDiskGuard` makes the loop wait for it too. The node is then a paused process, which elections, repairs, balancers and the simulation already know.

| Option | Why it was or wasn't taken |
|---|---|
| Exit with 70 | One stall of a disk that all nodes share would end them all, and `up` restarts nothing. A process that is stuck in the kernel doesn't free its lock either |
| Hand over, stop the heartbeats and answer 503 | It adds a third state to Raft, the directory and the API. The loop's own next read or vote would hang anyway |
| A deadline for each worker's task | A merge or a snapshot may rightly take hours. A single call may not |
| Hold the loop | Taken. It has no new state, and ends by itself |

The guard counts its own looks and not time, so a paused process or a starved machine doesn't set it off.

**Test.** `HungDiskGuardTest`. What follows from a pause is in every seed that has `PAUSE`.

**Cost.** A map entry for each call to the disk. A leader whose rows fill up sooner holds its shards up for the rest of the 10 s. If the `stores/` of all nodes hang at once, the cluster stops after 10 s, where it used to go on until its rows were full.
A node that makes no call at all finds a hang only with its next one.
