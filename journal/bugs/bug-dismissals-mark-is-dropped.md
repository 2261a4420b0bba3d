# A dismissal's mark was dropped at a 400, and a replay after a restore charged the card

**Found by** a model developer, by reading. It was then reproduced in the simulation and on real processes.

**How it showed.** A failed capture was dismissed while a proxy answered voids with 400. The proxy was mended, and the nodes were later restored from a backup that had the dead letter. Its replay authorized and captured.

**Cause.** A refused follow-up becomes a dead letter. For [the mark of a dismissal](bug-restore-forgets-dismissal.md) that made no sense, so the step dropped the call instead, and told nobody. Five minutes of unusable look-ups did the same.

**Fix.** That call now backs off and is tried until the provider gives a verdict. A dead letter would have left the order unguarded until an operator came.

**Elsewhere.** A cancellation's refused marks become dead letters, and a replay sends them again (`RestoreTest.aCancellationsMarksThatAreAnswered400…`, which passed before too).

**Test.** `RenewalTest.norOneWhoseMarkWasAnswered400ForAWhile`.

**Cost.** A provider that never takes such a void gets it about once a minute for each dismissed capture, for good.

**What is left.** A restore still forgets a dismissal whose mark has not got through by then. So it does if the mark's stored call can't be read.
