# Sound folders passed for old ones at a second upgrade

**Found by** a model tester of [the fix of K5](bug-folders-under-mount-points.md), by reading, and then twice on real processes. No release had it.

**How it showed.** An upgrade to 0.5.0 was taken back. Under 0.4.0 two disks were replaced in turn. When all nodes were upgraded again, no group started, and `/readyz` said that those two were on older folders.

**Cause.** The start gate's accounts did not wait for cluster version 5, on the ground that 0.4.0 passes over them. It does, and so it keeps the third node's account while it rebuilds the other two disks without theirs.

**Fix.** The records and fields of that fix now wait for version 5.

| What | Below version 5 |
|---|---|
| The accounts, `Ask.takes_part` and `Answer.took_part` | None is stored or sent. When the version rises, each running replica stores its present start and tells its peers |
| The fence row's mark | It is kept in memory, and each leader asks the witnesses anew |
| `Receipt.timeline` | It is left out. Only a recovery at version 5 needs it |
| `GroupStatement.knows_of_closing` | It is left out, so a starting node that leads a closed group is ready up to 3 s later |
| `RecoveryReply.replaceable` | It is sent only if asked for. The sender's own version would not do, since old folders have an old map |

The mark was `unvouched`, and is now `vouched`. Had the first only waited, a leader that died just as the version rose would have left a row without it, which the next would have trusted.

**What does not wait, and why.** Founders keep accounts, and mark their first fence row, before their cluster has any version, since it is about to get their newest. A cluster that was founded while payment is down would otherwise give no export.
`NodeReport.comparing` is stored nowhere, and only the node that made the report reads it.

**Cost.** Until the version is raised, a majority of old folders starts as it did under 0.4.0, though it still gives no 404 before the witnesses have answered. A copy from before the rise counts as sound until it gets a later map.
Below version 5, 404s and exports also answer 503 after a mere change of leader, for as long as the backup's store is down.

**Tests.** `ClusterVersionTest.nodesRememberEachOthersStartsOnlyFromVersion5`. On real processes, `second_upgrade_is_held.py` and `cold_start_without_the_store.py --upgraded` in `experiments/finds/old-folders/` (at commit 185d7e7a). No test checks that the last three fields are left out.
