# A power cut just after a split closed the shard

**Found by** seed 31000000248 of the [seeds with extras](../seeds-with-extras.md).

**How it showed.** A shard forked, and failing disks kept its next leader from writing until the nodes had restarted. It then closed, since "the backup has a later history of it than its nodes do". Nothing had been rolled back.

**Cause.** The backup's last write was entry 39 and the group's was 38, so we first feared that a committed entry was lost. But 39 was the fork, which the backup counts as a write and the store doesn't.

**Fix.** When a group compares itself with the backup, it counts its last fork too. Leaving forks out of the backup's count was turned down, since chains that are already stored have them.

**Test.** `BackupTest.aPowerCutClosesNoShardWhoseLastEntryInTheBackupIsItsFork` fails without the fix. It was not run on real processes, where the next leader usually writes within milliseconds.
