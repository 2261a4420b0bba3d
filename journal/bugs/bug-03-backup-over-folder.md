# A backup that is copied over its folder loses orders

**Found by** an independent model tester of the core, on real processes.

**How it showed.** One node was backed up, later rebuilt from its peers, and later still the backup was put back with `cp -a`, without emptying the folder. The node
was ready and took the lead. Twenty charged orders read 404 through all three nodes, and their keys charged again.

**Cause.** A manifest knew its files by name, and names are a counter that starts again at a rebuild. The backup's `000000000001.sst` replaced another file of that name.
Every checksum passed, since each covers only its own block.

**Fix.** The manifest keeps each file's fingerprint: its size and a checksum of its directory and indexes. A mismatch is damage. A manifest of version 1 gains
fingerprints when it is first opened.

The same mistake was in two more places:

- The log knew the segment before only by its number and length. A segment now starts with a checksum of all that one's frames.
- A snapshot's chunks were asked for by round and file number, and a round whose export had expired got a new export of other files. Requests now name the export.

A map is one file with its own checksum, so it can't be mixed. Which history it belongs to is [another bug](bug-04-restore-before-a-join.md).

**Wrong guesses.** The report suggested the directory's checksum alone. Two checkpoints of one row with values of one length have the same directory and the same index,
so the directory now also holds a checksum of the blocks' checksums. For the log we first took the last frame's checksum, but the frame that closes a segment is alike in all of them.

**Tests.** `DamagedRowsTest.anyFileMayBeASoundOneFromAnEarlierLifeOfTheReplica` and `SharedLogTest.knowsASegmentFromAnotherOfTheSameNumberAndLength`.

**Cost.** Version 2 of the manifest, the sorted file and the frame. Earlier releases can't read them.
