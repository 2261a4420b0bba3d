# A backup went on past a hole

**Found by** a model tester, on real processes with `--backup-wait`.

**How it showed.** The backup's folder was unmounted for 6 s, which left an empty folder at its path. Afterwards `status` said that the backup was 0.1 s behind, but `restore` refused it for a missing segment.
With `--skip-damaged`, 1,869 accepted orders lost their baskets, also those from after the folder's return. Nobody was charged twice.

**Cause.** A segment counted as stored once it could be read back, and a bare mount point does that as well as the store. The sample of older files ran only once a minute.

**Fix.** A segment counts only if the store shows the one before it, both before and after the write. Otherwise the leader raises the alarm and surveys the store as a new leader would.
So when the folder returns, the chain goes on from its true end, or from a new base.

**Still open.** An empty store is filled again unasked, and nothing tells an emptied store from a bare mount point. So during the absence `--backup-wait` answers 202 for orders whose only backup lies under the mount point.
A group could record the store that it has shipped to, and refuse to start afresh in that store if it is empty. The operator would then name a new place. That is not built.

**Test.** `BackupTest.aStoreThatWasUnmountedForAWhileGetsWhatItHasMissed`.
