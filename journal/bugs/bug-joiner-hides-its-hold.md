# A node that had joined said "not caught up" while it was on hold

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** Two nodes that had joined, and held the directory, were started on empty folders. `/readyz` said that their replicas had not caught up, and not `This node began with no map`, which is the runbook's cue for an operator's word.

**Cause.** `/readyz` puts that first only on a node with the mark `rebuilding/`. A node set the mark if it had no cluster, but one that joins has stored its welcome's map by then.

**Fix.** `MapFile.saveWelcome` sets the mark on a folder without an id.

**Test.** `IdentityTest.aNodeThatJoinsOnAnEmptyFolderIsRebuildingUntilItHasItsReplicas`.

**Cost.** None. `status` still says `catching up` for any node on hold.
