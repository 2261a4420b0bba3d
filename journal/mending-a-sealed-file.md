# Mending one damaged sealed file

## The problem

One flipped bit in one of a replica's 1,200 sealed files took the whole replica out of service. It then read all its other files through, which is 12 GB at a week, before a snapshot could reuse them.
If a request met the damage, the node stopped. Three replicas with three different damaged files stopped their shard, although each file had two sound copies.

## The options

They were compared by argument.

| Option | Verdict |
|---|---|
| Keep the snapshot, and skip the reading through | The replica still serves nothing meanwhile, and three damaged replicas still can't help each other |
| Delete the file, and list it as [absent](opening-early.md) | Absence travels with snapshots and splits, so moves could delete every sound copy. It also throws away the blocks that are sound |
| Write the sound bytes over the damaged file | It would heal every hard link at once. But a bad sector can fail the write, and a file that is a link to another name's bytes would ruin that one |
| **Leave the file in place, note its name in memory, and swap a peer's copy in** | Chosen |

## The design

- **Whoever finds damage names the file:** a read, a merge, the scrub, the sender of a snapshot or the backup. If the name is that of a sealed file and the group has peers, only that read or merge fails. A request gets 503.
- **The replica asks each peer in turn** for the file by its name, in pieces of 64 KiB. The peer reads its own copy through first, and the receiver checks the bytes against the name, which is their SHA-256.
- **Nothing is stored.** After a restart the damage is simply found again. A missing file gets an empty one in its place, and is then damaged like any other.
- **A snapshot is the fallback** in two cases. More than eight files are damaged, which points to a failing disk. Or no peer sends the file and one has no file of that name, because it has pruned or gathered it.
- **If every copy is damaged, the shard goes on.** Only reads of the damaged blocks fail, and the nodes ask each other every five seconds. So a file that an operator puts back on one node reaches the others.

No snapshot and no backup passes a damaged file on, since both check a sealed file before its first byte.

## What went wrong on the way

- **The first version waited 20 s before it took a snapshot,** in case the peer had only not sealed the file yet. Seed 2080000000011 had a split's leader answer 503 for all that time, while two peers could have served. A snapshot that comes too soon costs only a copy, so it no longer waits.
- **An empty sealed file went into the backup unchecked.** A file was checked before its first part was read, and an empty one has no part. A file becomes empty if somebody deletes it and the node then opens it. I found that by reading, and the export now checks empty files too.
- **A file that was deleted under a running node stopped that node** at its next snapshot or backup, when the link failed.

## How it is checked

`SealedReplicasTest` flips, empties and deletes files on one, two and all three replicas, and cuts the power, fails a call and fills the disk at each step of a repair.
Seeds of 2,080 billion damage one node's sealed files among all the other faults, and then require every replica to hold the same rows.
I ran 100 of those, 50 with failing disks, 50 with expiring keys and 15 with failing stores and several restores too, and none failed. In a later sweep 11 of 400 did, all in a checker that read a damaged file itself.
One store with failing disks still had differing files after a purge, and the same rows. A cut that a full disk had lost would explain that, but I did not trace it.

I had not written the sealing, so I also tried it on three real nodes with `experiments/sealing-crashes/crashes.py`, once, beside 60 orders a second of `after-sales` with a backup and an archive.

| Tried | Result |
|---|---|
| `kill -9` of one node and of all three while a sealed file was being written, and of one between a list of runs and its manifest | All started again |
| The same for all three at an erasure's 202, and in the first file that was written after another | 18 s after the last start, no file of the nodes had either address |
| The same for two nodes as a split's child appeared | The split ended |
| A damaged file on each node just after the split, and one deleted | One was mended alone. Peers had already pruned another, so two replicas of each shard took snapshots, within 7 s |
| A kill during a repair | **Not met** on real nodes, since the script missed that moment. Only the simulation has it |

`verify` then passed on 17,986 orders, and every sealed file had the bytes of its name. A kill keeps the page cache, so power cuts and full disks in these steps are tested only in the simulation.

## What is left

- Damage in a replica's own unsealed files still costs a snapshot. That is under 100 MB, but the sealed files are read through first.
- Files that are absent after an early restore come only from the backup, and never from a peer.
- The backup has a sound copy of every sealed file, but a node does not fetch a damaged one from there.
