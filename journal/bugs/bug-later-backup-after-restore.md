# A later backup of one node was admitted after a restore

**Found by** a model tester of the fix for restores. All nodes were restored from Monday's backup, and later one got Tuesday's. It was admitted, and its terms
and entries of the abandoned future could stop every shard or bring back orders that were given up.

**Cause.** Eras mark the map, and both backups had the same map.

**Fix.** A leader that starts cold reports its term's first entry, and the map lists those (`ColdStarts`). By Raft's own rules no entry of an earlier term is ever
committed at that index or later, so a replica that has one is of another future. It learns the new map before its gates hear anybody, and stops without saving it.
Tuesday may have used the very terms that follow the restore, so a gate whose peers have all restarted leaps 1,024 terms. A true old backup passes as before.

**Wrong guesses.** Refusing every folder from before the last cold start would refuse every backup that was taken with the nodes stopped. A counter on each node
can't tell a node that was once rolled back from one that is ahead.

**Test.** `IdentityTest.aLaterBackupOfOneNodeIsRefusedAfterAllWereRestoredFromAnEarlierOne`, with and without elections between the backups.

**Second fix: the directory's own log.** At first it had no such list, so a folder that differed only by the directory's elections was admitted. Each era now names the
first entry of its term. The directory's log may begin anew, after an operator's word, and an entry of the new log would then refuse the true folders when they come back. So
an era that finds its rows behind the map names none, and the comparison stops there. Test: `IdentityTest.aLaterBackupThatDiffersOnlyByElectionsOfTheDirectoryIsRefused`.

**Third fix: started together.** A new model tester cut the power, and started one node on a later backup together with the others. Only a confirmed node could send another away, and
nobody is confirmed until that node answers at the gates. All three waited, and none said which was wrong. Now a replica of the directory that is not confirmed exits with 78 after 10 s
if most of that group, by its own map, show it one other era. A node that refuses a heartbeat answers with its eras, since a stamp alone may look like a later one.
Letting the two dismiss the third would have let two founders on wrong folders stop a node whose directory is elsewhere.
The two still wait until the third is started on a right or an empty folder, as for any peer. Tests: `IdentityTest.andOneThatStartsTogether…` and `twoFoundersOnAnotherClustersFolders…`.

**Cost.** About 10 bytes in the map for each group and cold start, for good. A joined node that was declared gone now exits with 70 before it exits with 78, as a founder does.
