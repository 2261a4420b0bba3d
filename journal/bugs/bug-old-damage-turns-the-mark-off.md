# Old damage in a log kept a start from dropping uncommitted writes

**Found by** an independent model tester of [the commit's mark](bug-restore-revives-a-dropped-write.md), on real processes.

**How it showed.** One bit of a node's log was flipped. The node restarted, caught up and led again. A later restore then unbooked a charged order, as before the mark.

**Cause.** Damage may have taken a later mark, so a start that finds any drops nothing. But the same damage is found at every start until the next segment begins, though whole marks have been written since.

**Fix.** A mark is distrusted only if damage follows its record.

**Tests.** A case each in `CommitMarkTest` and `SharedLogTest`.
