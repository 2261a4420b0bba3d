# A later backup of one node is admitted after a restore (open)

**Found by** a model tester of the fix for restores. All nodes are restored from Monday's backup, and later one gets Tuesday's. It is admitted, and its terms
and epochs of the abandoned future can stop every shard or bring back orders that were given up.

**Cause.** Eras mark the map, and both backups have the same map. They have to mark each group's log too: the first leader after a cold start would record
the era with its position, and start gates would compare those. That changes the gate and its models, and there was no time to try it.

**Test.** `IdentityTest.aLaterBackupOfOneNodeIsRefusedAfterAllWereRestoredFromAnEarlierOne`, expected to fail.
