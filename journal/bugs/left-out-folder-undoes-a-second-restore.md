# A folder that was left out of a second restore undid it

**Found by** a model tester (K98).

**How it showed.** The same state was restored twice, the second time on two founders of three. The third was let in, and the shard opened with its later orders and no `recover`.

**Cause.** Each founder restores by itself, so the new cluster's id is derived from what was restored. Two restores of one state got one id.

**Fix.** The id also covers each group's latest timeline in the store, which the first restore's recovery has raised. The newest segment would not do, since founders that rehearse beside a running cluster would each see another.
A random id would need the operator to carry it from founder to founder.

The ids stay equal if the first restored cluster never wrote to that store. So a folder that has just been restored also refuses a starting peer's map in which it has already run (`Vetting`).

**Test.** `BackupTest.aSecondRestoreOfTheSameStateMakesAnotherCluster` and `aFolderLeftOutOfASecondRestoreIsKeptOutThoughTheStoreShowsNoFirstOne`.

**Cost.** A founder can't be restored once the others have recovered. It starts on an empty folder instead.

**A node that was never stopped** was still followed if the ids were equal, since it was confirmed. The exemption is there for a founder whose peers' directory has already declared it. It now takes a peer that was confirmed after this node started,
or that is still led five heartbeats later. `BackupTest.aNodeThatRunsOnThroughASecondRestoreIsKeptOut` shows it, and `experiments/finds/old-folders/node_runs_through_a_restore.py` (at commit 185d7e7a) on real processes.

The left-out node is refused, and the logs say so, but it does not exit. The shards answer 503 until it is restored too. If most of the directory runs on, the cluster was not restored, and a restored node follows it as any old disk does.
