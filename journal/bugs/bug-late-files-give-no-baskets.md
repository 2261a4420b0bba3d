# Archive files that were copied in late gave no baskets back

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** A cluster was restored beside a copy of its archive that was behind. The missing files were copied in after the announcement, but the orders from after the backup stayed without their baskets.

**Cause.** A recovered shard listed the files of each home only once.

**Fix.** A shard searches again once it has found all the files that its indexes name.

**Test.** `ArchiveMoveTest.filesThatAreCopiedInAfterTheAnnouncementGiveLostOrdersTheirBaskets`.

**Files that came later still** were not searched, since no index names the files from after the backup, and nothing can wait for them. A recovered shard in an announced home now repeats its search after 1, 4 and 16 minutes and so on, up to once a day.
A repeat reads only the files of orders that it has not listed before. `ArchiveMoveTest.filesThatAreCopiedInAfterTheAllClearGiveLostOrdersTheirBaskets` shows it.

**Cost.** Each repeat lists the shard's files and reads its indexes, and the node archives nothing meanwhile. The repeats start anew with each process, for good, in a cluster that has had both a restore and a move.
