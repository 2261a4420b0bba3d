# When a second copy counts

## The problem

The roll call compared two listings, and gave the all-clear once it had tried to copy each file that only one had. A model tester lost orders after that all-clear in two ways:
[a damaged file was skipped](bugs/moved-backup-skipped-a-damaged-file.md), and [copies under a lost secret had the right names](bugs/second-copies-under-a-lost-secret.md).

## The rule

A shard counts as copied only when each file that it needs has been found readable in the backup's store under the current secret. The first roll call in a store does that in full. It reads the shard's indexes, opens the first chunk of each copy,
and mends what fails. It then writes a note among the copies, encrypted like them. Later roll calls, on any node, that can open the note go by listings, and the scrubber finds later damage within a week, as before.

A shard needs the files of its batches, its slices' indexes, and the files that those name. Any other bad file may be what a failed write has left, and raises nothing.

## Options

Only the chosen one was built, so the others' costs are arithmetic.

| Option | Why not |
|---|---|
| Warn for a damaged file only if a batch names it | Batches name no index, and no file of releases before 0.5.0. Each part of a split shard has batches that the other lacks |
| Warn for every damaged file | What a failed write has left would warn for good |
| Keep the mark in the shard's catalog | It needs a cluster version, a digest of the secret and the store's identity. A restore would bring back a mark for another store. A note in the store is tied to both by where it is and how it is encrypted |
| Keep no mark | Each new leader would open every copy: 16 GiB of reads for each 250,000 files |
| Read each copy whole | At 20 MB a second that is 15 hours of warning for each TiB on a node. A copy is written under one secret and read back, so its first chunk tells enough |

## What is left

The thorough roll call keeps no place, so a new leader, or a store that fails, starts its reads again. The copies that it has written stay.
The note is deleted when a roll call first finds that it needs another secret. A cluster that wrote copies under a new secret, and went back to the former one before any roll call, would trust it wrongly until the scrubber had passed.
