# A restore refused a sound backup after the secret was lost

**Found by** a model tester, in release 0.6.0.

**How it showed.** The nodes had written a whole new base under the new secret. `restore` named a segment from before the change, and asked for the lost secret.

**Cause.** To learn whether the next split had happened, it went back through every chain of that split's parent, though no shard had said that the split was stored.

**Fix.** It reads earlier chains only if some shard counts on the split, and looks for a namesake only if the parent has such a child.

**Tests.** `BackupFileLossTest.aRestoreNeedsNoChainFromBeforeOneThatBeganAfresh`.

**Cost.** None. If a shard does count on a split whose child is missing, an unreadable earlier chain still stops the restore, since it may hold the answer.
