# A store on a hung mount stopped a node's loop, and leaked threads

**Found by** a model tester, on real processes.

**How it showed.** `settings archive=PATH` or `backup=PATH` on a mount that hangs stopped the answering node for 3 s. The command gave up after 15 s, before the node's refusal at 20 s. A node that started while its backup's mount hung gained a thread every 50 s.

**Cause.** The check that a place lies in no data folder waited for the disk on the loop. The command had one time limit for all requests. And each trial of the place in use was given up after 20 s, and repeated on a new thread.

**Fix.** The check is a part of the store's trial, off the loop, so every node makes it for a new backup. A change of settings waits 35 s for its answer. The place in use is tried on the backup's own worker, which reports a hang and looks for a new mount ever more rarely, and a trial is repeated only once it has ended.

**Tests.** `SettingsEditorTest.onlyTheStoresThreadsLookAtANewPlace`, `aNodeThatStartsOnABackupThatHangsDoesNotKeepTryingIt` and `ApiTest.aChangeOfSettingsOutwaitsTheTrialOfAStore` failed without the fix.
With the tester's `move_to_a_hung_mount.py`, the slowest answer during the command took 0.02 s, and the command showed the refusal. With `trials_of_a_hung_mount.py` the node that started gained two threads in its last four minutes, as did the leader, from the looks for a new mount.

**Cost.** If the first node hangs, a change of settings goes on to the next after 35 s, where it took 15 s.
