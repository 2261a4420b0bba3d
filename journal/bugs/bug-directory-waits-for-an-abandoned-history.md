# After a second restore, a restart left the directory waiting for nodes of the first

**Seen.** Seeds 136000000015, 136000000071 and 136000000134 at 185d7e7a never came to rest: a drain got no answer, a split never happened, and the map kept old voters. In 136000000024, at d2e8a168 with 1ef24a11, a recovery never ended.
That copy was so early that it had no settings, and only a working directory can list the providers. Each of the four logged "Nodes have joined this cluster since these folders were copied". Marking a folder again would have ended the wait.

**Cause.** After a cold start the directory reads [its lease](../lease.md#the-directory), and waits if that names nodes which its map doesn't know. It passed over a lease from before the last restore, by the count of restores.
But that count is part of the copy, so two restores of one copy both reach 1. The mark excused only the first start. If the nodes restarted before the restored directory had replaced the lease, it took the abandoned history for its own future.
The window is a few seconds, or as long as a provider is down.

| Option | Verdict |
|---|---|
| Ask for no proof until the lease has been replaced | A provider that is down leaves the check off for all that time |
| Name the restore by a random id in the lease | It can't tell an earlier restore of this copy from a later one, and the second should make the directory wait |
| Read the lease at the restore, and count on from there | A restore must work with no provider up |
| **Each era stores when it began, and the lease carries that time** | Chosen. A lease from before the map's latest era is passed over. The time never falls along one history, so a wrong clock can bring back the wait but can't hide a later map of that history |

A restart can also come before the restored directory has begun its era. So the operator's word now stays in the folder, as `restoring/`, until the node has heard of a working directory.

**Test.** `SecondCopyTest.aPowerCutJustAfterASecondRestoreOfOneCopyLeavesTheDirectoryWorking` plays both windows, and both cases fail on the build before.
