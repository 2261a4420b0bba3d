# A log whose last pages were overwritten after a stop is refused

**Found by** an independent model tester of the fixes to storage, on real processes. [Our own fix](bug-log-of-another-history.md) had made it.

**How it showed.** After SIGTERM the last page of one node's log was overwritten with zeros. The node exited with a message about mounts, where 0.2.0 had caught up from its peers.

**Cause.** An orderly stop changes the log's number, in its last frames. Without those, the segments are byte for byte those of a copy from just before the stop, and such a copy must be refused.

**Fix.** The segments can't tell the two apart, so the log's folder does: an empty file there names the last change, from which number to which. A log that has the earlier number, beside a folder and stores that have the later,
has lost its end if it names exactly that change. It then counts as damaged. A node with peers catches up, and a lone one still refuses. A copy from before the stop names an earlier change, one that was copied over the log names two, and a log that is later than its folder names the reverse.

A second copy of the number a page further on would have covered only one bad page.

**Not covered.** A log that has lost all since before its last start is still refused. Segments of that last run which are copied over the log, without its other files, pass as damage.

**Tests.** `DamagedCopiesTest.aLogWhoseLastPageReadsAsZerosIsMadeGoodByThePeers` failed before. `aLoneReplicaRefusesALogThatIsCutShortAtEveryStart` and `aLogFromTheOtherSideOfAStopDoesNotPassForOneThatLostItsEnd` guard the refusals. On real processes a node is ready
again after 1, 2 or 16 pages of zeros, and after 2 of noise.

**Cost.** Two more syncs at a start and at a stop.
