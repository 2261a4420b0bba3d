# An operator's late `release` kept a node from starting again

**Found by** an independent model tester of the operator's tools, on real processes, in 2 of 2 runs.

**How it showed.** The runbook had `mkdir -p DIR/on-hold/release` run on two nodes, as root. The first ended both holds, so the second made `on-hold/` anew, owned by root. That node's next start, and each after it, halted with 70.

**Cause.** Any entry in `on-hold/` counted as the mark, so the node started on hold, and then couldn't delete the folder. One that it could delete would have ended a later hold without an operator's word.

**Fix.** Only the file `mark` is the mark. A start deletes a folder without one. If it can't, it warns and heeds no `release` there. The runbook asks for one node at a time and has no `-p`, so that a late command fails.

**Test.** `IdentityTest.aWordThatCameAfterAHoldBeginsNoneAndEndsNoLaterOne`.

**Cost.** A `release` that is made before the node's start, on a folder that is not yet on hold, no longer counts. A node that needs a new hold still halts while root's folder is there, and names it.

**A second find.** An independent model tester ran the new step as root under umask 027. The node could not list the folder in order to delete it, and halted once. The runbook now gives the folder's mode.
