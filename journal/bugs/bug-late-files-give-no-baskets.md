# Archive files that were copied in late gave no baskets back

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it showed.** A cluster was restored beside a copy of its archive that was behind. The missing files were copied in after the announcement, but the orders from after the backup stayed without their baskets.

**Cause.** A recovered shard listed the files of each home only once.

**Fix.** A shard searches again once it has found all the files that its indexes name.

**Test.** `ArchiveMoveTest.filesThatAreCopiedInAfterTheAnnouncementGiveLostOrdersTheirBaskets`.

**Still open.** No index names the files from after the backup, so nothing waits for them. Those that arrive after `has all its files` are not searched.
`ArchiveMoveTest.filesThatAreCopiedInAfterTheAllClearGiveLostOrdersTheirBaskets` is expected to fail.

**Cost.** A recovered shard may search twice after a move. It needs cluster version 5.
