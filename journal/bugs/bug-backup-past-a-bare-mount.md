# A backup went on past a hole

**Found by** a model tester, on real processes with `--backup-wait`.

**How it showed.** The backup's folder was unmounted for 6 s, which left an empty folder at its path. Afterwards `status` said that the backup was 0.1 s behind, but `restore` refused it for a missing segment.
With `--skip-damaged`, 1,869 accepted orders lost their baskets, also those from after the folder's return. Nobody was charged twice.

**Cause.** A segment counted as stored once it could be read back, and a bare mount point does that as well as the store. The sample of older files ran only once a minute.

**Fix.** A segment counts only if the store shows the one before it, both before and after the write. Otherwise the leader raises the alarm and surveys the store as a new leader would.
So when the folder returns, the chain goes on from its true end, or from a new base.

**A second fault.** An empty store was filled again unasked, and nothing told an emptied store from a bare mount point. So during the absence `--backup-wait` answered 202 for orders whose only backup lay under the mount point.

**Its fix.** A group commits a row that names each chain which it begins (`StoreMark`), before anything rests on that chain. It begins no chain in a store that lacks the one it last named.
The row is replicated and backed up, so it holds across failovers, cold starts and restores. An operator starts afresh by changing `--backup`: the row has that setting's revision.

| Option | Why not |
|---|---|
| Remember it in the leader's memory | A failover forgets it |
| Ask only whether the group's folder is empty | An old copy under the mount point would pass |
| Forget the row while the backup is off | A node can miss a short spell of `off` |
| Compare the map's version of the setting | A restored cluster numbers its maps anew, which would pass for a request |

A copy of the store that was made since the group's last change of leader still passed for the store, until [a later fix](bug-backup-lacks-its-newest-files.md).

**Tests.** In `BackupTest`: `aStoreThatWasUnmountedForAWhileGetsWhatItHasMissed`, `withBackupWaitNoOrderGetsA202WhileTheStoreIsUnmounted` and `anOldCopyOfTheStoreUnderItsMountPointIsNotWrittenTo`.
