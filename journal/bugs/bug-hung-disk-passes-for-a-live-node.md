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

**Cost.** A map entry for each call to the disk. If the `stores/` of two of a shard's nodes hang at once, the shard stops after a minute, where it used to go on until its rows were full.
A node that makes no call at all finds a hang only with its next one.

## Two faults of that fix

A model tester [found both](../../experiments/finds/hung-disks/REPORT.md) on real processes.

**A disk that crawls kept its lead.** With syncs of 2 s or 8 s on one `stores/`, no call reached the guard's limit, and customers were shut out for 65 to 78 s. The length of one call was the wrong measure. What holds up orders is that a leader's rows are full.
So the time for which any replica's rows have been full now counts as the node's `LeaderPenalty`, which already moves the lead to peers that are four times better off, and moves nothing if all are slow. It counts from a whole second, since a busy node's rows are often full for a moment.
At first the wait for a checkpoint's turn counted too, and in seed 9259540 at `1737f244` a healthy node with 25 replicas gave up its leads after a power cut. Now only the write counts.
A hand-over waits until what is in flight has been applied, so a leader applies that much even to full rows. It seals nothing meanwhile, which bounds the memory. No rule of elections or commits changed.

**A slow deletion on two nodes stopped the shop** for 27 s, where 0.4.0 had a longest gap of 1.1 s. A node whose log works is still a useful voter. The guard now stands still after 10 s only for a read, a call to the log,
or a leader that waits for its rows, as in a split. Any other call gets a minute. Never standing still for those was rejected: the node would purge no erased data, and would not be repaired.

`CrawlingRowsTest` had a gap of 14 s without the first change. Both of the tester's scripts now pass, the second with a longest gap of 1.1 s, and so do those of K84 and K85.
