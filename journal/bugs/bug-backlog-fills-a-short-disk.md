# Finishing a backlog can fill a disk that is already short

**Found by** an independent model tester of the fixes to storage.

**How it showed.** Three nodes had 256 MiB each. With payment down, 3,347 orders of 100 lines brought `storage_full` at 66 MiB free. When payment returned, the log grew from 32 to 90 MiB within 10 s, and all
three exited 70 in a checkpoint, and again at each start. Disks of 768 MiB that release 0.2.0 had filled to its smaller reserve halted too.

**Cause.** Finishing an order writes it again, and only a merge of the whole store frees the old copy. Nothing held that work back until checkpoints and merges had caught up, and a checkpoint that failed halted the node.

**Fix.**

- At each pulse a node compares its room with what checkpoints have yet to write and what the merges that are due need. If that leaves less than a third of the log's size, its groups *stall*: queued calls,
  bulk jobs, look-ups and giving up all wait. Reads, refusals and the answers to calls go on. Checkpoints begin at once, and merges don't rest.
- If even the checkpoints might not fit, leaders seal no entries until they are done. The first try lacked this, and the calls that were already in flight filled the log.
- A node that can free nothing more gives up the log's old segments and its leaderships. It stalls a group only if no majority has room.
- A checkpoint or a new segment that finds the disk full is tried again.
- On a short disk 16 MiB of dead rows start a merge, however large the store. At 3% each, two dozen large stores would use up the reserve before any was due.

We did not reserve what open orders will need. A replay, or an order that sticks, writes it again any number of times, while a finished order takes less room than a waiting one.

**On real processes.** The first case halted all nodes before, and now finishes its 3,414 orders in 25 s, with at least 23 MiB free at each look. So do one shard on the same disks, and the 5,661 orders of the disks that 0.2.0 had filled.

**Tests.** `FullDiskTest`, whose three cases failed before, and `MergesTest.aCheckpointThatFindsTheDiskFullLeavesNothingAndCanBeRepeated`.

**Cost.** Open orders wait while a merge makes room, which takes as long as that store is large. If something else fills the disks of a majority, they wait until there is room. Raft's messages have a new field.
