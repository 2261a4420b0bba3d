# A later backup of one node was admitted after a restore

**Found by** a model tester of the fix for restores. All nodes were restored from Monday's backup, and later one got Tuesday's. It was admitted, and its terms
and entries of the abandoned future could stop every shard or bring back orders that were given up.

**Cause.** Eras mark the map, and both backups had the same map.

**Fix.** A leader that starts cold reports its term's first entry, and the map lists those (`ColdStarts`). By Raft's own rules no entry of an earlier term is ever
committed at that index or later, so a replica that has one is of another future. It learns the new map before its gates hear anybody, and stops without saving it.
Tuesday may have used the very terms that follow the restore, so a gate whose peers have all restarted leaps 1,024 terms. A true old backup passes as before.

**Wrong guesses.** Refusing every folder from before the last cold start would refuse every backup that was taken with the nodes stopped. A counter on each node
can't tell a node that was once rolled back from one that is ahead.

**Not covered.** The directory's group has no such list, since its log may begin anew. Its entries change the map, but for the empty one of an election. So a folder that
differs only by such an election is not refused. It holds no order that was given up, and its terms are too low to win.

**Test.** `IdentityTest.aLaterBackupOfOneNodeIsRefusedAfterAllWereRestoredFromAnEarlierOne`, with and without elections between the backups.

**Cost.** About 10 bytes in the map for each group and cold start, for good. A joined node that was declared gone now exits with 70 before it exits with 78, as a founder does.
