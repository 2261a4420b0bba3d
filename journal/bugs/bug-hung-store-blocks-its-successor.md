# A store that hung blocked its successor, and every start

**Found by** a model tester (K61 and K123).

**How it showed.** After the backup's folder hung, a new place never got a full copy. A sound copy of a hung archive could not be named, or was never written to. No node started while either folder hung.

**Cause.** All addresses shared one set of threads, which a dead mount keeps for good, and each of the archive's jobs goes on only when its last call has returned.

The start is bug 35 again. A check that a store lies in no data folder resolved its path on the main thread. Bug 35's test watches only `Archive`, and that check runs earlier, with the options.

**Fix.** Each address, and each trial of one, gets threads of its own. At a move the archive counts its open work as failed. A deadline on the work was turned down, since one listing of a large archive rightly takes minutes. The check of the path runs on another thread, and is given up after 3 s.

**Test.** `StoreWorkerTest` and `ArchiveStartTest.aLookAtAFolderThatHangsIsGivenUp`. They test the two mechanisms. No test in the project starts a node on a dead mount, which needs root, and the simulated stores still never hang.

**Cost.** A start takes 3 s longer for each look at a hung folder. Hung threads stay until the mount returns or the node restarts, and so do the files of a full copy that was under way. `status` still names no cause for a hang.
