# A start gate went by the answer of a process that had been replaced

**Found by** Spin, when [the model of members got twins](../absent-voter.md#the-model). It is fixed.

**How it showed.** C is frozen, and a second process takes its place. That one and A commit an entry which B lacks. A loses its disk, and C's first process wakes and answers A's gate, since A has forgotten the later epoch.
B's answer then tells A of that epoch. A took back the first process's ticket, but still counted its answer. So the gate opened with too low a floor, A and B elected a leader, and the entry was lost.

**Why the twins' model missed it.** There a peer that loses its disk loses only its epochs, and passes its gate in one step.

**The fix.** A gate that is still closed forgets a node's answer when it learns of a later epoch of that node.

**Test.** `TwinsTest.aPeerThatLostItsDiskDoesNotGoByTheAnswerOfAProcessThatWasReplaced`, which lost an acknowledged write without the fix, and `-DNO_DROPPING_ANSWERS` in the model.
