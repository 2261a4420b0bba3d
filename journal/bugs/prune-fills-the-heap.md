# Archiving many sealed orders filled the heap

**Found by** a model tester (B53).

**How it showed.** The archive was turned on for a shard with 5 million orders in 23 sealed runs. The node stalled in full collections and exited, and did so again after each start.

**Cause.** A prune walks all runs at once. Once a file had one row to lose, every later delete in its range went into that run's own set, so the heap grew with deletes times runs.

**Fix.** A walk only notes that its file must be rewritten. The rewrite then reads the file beside a cursor over the deletes, since both are sorted. The files that result are the same.

**Tests.** `PruneHeapTest` prunes 60 runs past 100,000 deletes in a heap of 96 MiB. The tester's script could pass by luck.

**Cost.** Each rewritten file reads the deletes in its range once more, on the merge's thread.
