# One thawed node stopped a restored cluster

**Found by** a model tester of the fix for restores, which had caused it. A node hung through a restore. When it thawed, the three restored nodes exited with 78.

**Cause.** Of two histories the one that had been confirmed for longer won, and a confirmation never ended.

**Fix.** A stamp also says whether the directory's leader has answered lately, and only such a node prevails. Two confirmed nodes wait five heartbeats
first, since a paused machine's clock may have stood still. Test: `IdentityTest.aNodeThatHungThroughARestoreStopsWhenItThawsAndTheRestoredOnesGoOn`.

The scripted restore then showed that leftover nodes which held the whole directory met a founder only by chance, one of them not in 20 s. A node that finds no
leader now calls on the founders.

A later model tester read that the wait was counted from the first meeting with a node's number, so a second thaw had none. It now begins anew after a silence of ten heartbeats (`VettingTest`).

**Cost.** Two histories that both work serve side by side for those 5 s.
