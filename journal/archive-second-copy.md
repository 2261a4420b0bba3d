# A second copy of the archive

**The problem.** An archived order was in one file. One lost or damaged file lost up to 20,000 orders, and a clone of the archive's disk that all nodes saw took orders with it.
`ArchiveLossTest` had both as expected failures. [No check can tell a clone](bugs/bug-archive-copy-is-written-to.md), and a check only reports a loss, so the fix had to be another copy.

## Where the copy goes

Only the options in bold were built. The others were turned down on paper.

| Option | Why not, or why |
|---|---|
| Two files in the archive | A clone or a lost disk takes both |
| Parity over several files | An erasure replaces single files, and each would rewrite a stripe |
| A third store with its own settings | One more place to prepare, for what the backup's store already offers |
| **The backup's store, under `archive-copy/`** | It is on other disks already, and every node can reach it |

Without a backup the cluster stops archiving and says why, unless the operator sets `archive-keeps-copies`. Refusing such settings at the start was the first idea. It would have stopped an upgraded cluster from starting, and would have forbidden turning the backup off and on, which is the remedy for a lost store.

## At which level

| Option | Why not, or why |
|---|---|
| A walker that copies files after they are shelved | Orders would have one copy meanwhile, and the archive has five walkers already |
| Two independent archives, each with its own sweeps for erased data | Twice the reading, and each walker needs to know of both |
| A store that repairs on each read | It knows only names. It would copy a file from before an erasure back beside its replacement |
| **A mirrored store, and a repair that knows a file's versions** | `MirroredStore` writes and deletes in both, and lists the union, so the sweeps and the search for lost orders needed no change. `FileRepair` copies only to a store that has no intact version at all |

Readers try the archive for each block, and the second copy only if that fails. I had first meant them to use the union too. But a replaced file is found by a listing, and the union's listing fails while the backup's store is down, so that outage would have cost reads.

A repair can race with an erasure. It begins its upload, looks whether its source is still there, and only then sends the bytes. Each sweep cancels uploads before it lists, and a shard that has had an erasure sweeps twice in each `erase-within`. So a copy that slips past one sweep is removed by the next, in time.

The existing walkers do the rest. The roll call compares the two listings and copies the difference. That also covers the files of earlier releases, which no shard has a record of: once copied, each listing is the record of the other. The scrubber reads both copies, and names a file that an index needs and neither store has.

## Encryption

The manual promises that the backup is encrypted, and the archive's files are not. Sealing each file whole would have made a read of one block fetch an index of many megabytes, on 32 threads at once while the archive is down. So a copy is sealed in chunks of 64 KiB, which adds 28 bytes to each. The scrubber seals a copy anew after a change of the secret.

## Why it does not wait for cluster version 6

Release 0.5.0 never looks into `archive-copy/`. In a mixed cluster its leaders write and erase in the archive alone, and the next roll call and sweep of a newer leader make up for both. Waiting would have left a cluster with the choice of one copy or no archiving, for as long as its adapters need to be ready for the raise. A cluster that goes back to 0.5.0 for good must delete that folder, since no erasure reaches it there.

## Cost

An order costs no call and no commit more, and its archived bytes are stored twice. A batch of up to 4 MB makes two more uploads and two more read-backs. The weekly check and the hourly listings double. Archiving, and the sweeps for erased data, now stop while the backup's store is down, and so does the search for lost orders after a recovery.

## Tests

`ArchiveCopyTest` deletes, damages and empties each file of either store in turn, and reads every order with no second try. It also loses the whole archive. `ErasureTest.anErasureReachesTheSecondCopiesAlsoIfTheBackupWasOffMeanwhile` has the stale copy. `ArchiveIT` does the same on real nodes with folders and with SeaweedFS, and `EarlierReleasesIT` reads each earlier release's archive from its second copies alone.
