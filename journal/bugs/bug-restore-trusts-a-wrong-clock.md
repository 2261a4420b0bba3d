# `restore --before` trusted a clock that had been wrong

**Found by** a model tester of disks and clocks, on real processes.

**How it showed.** A leader's clock was an hour fast for 12 s, and right again before the time that was asked for. The restore stopped at those 12 s, and 76 of 85 earlier orders lost their baskets.

**Cause.** `SegmentSearch` bisects a chain by its segments' times of day, as if they never fell.

**Fix.** From cluster version 5 each segment also has its age, which never jumps. The search holds a segment's offset between the two within those of its chain's first and last segments.

| Option | Why not, or why |
|---|---|
| Read every segment | A week has 600,000 for each group |
| Let no segment's time fall | One jump ahead would make all later times wrong |
| Go by the chain's last clock | A clock that went wrong at the end would shift days of sound segments |
| **Go by each segment's own clock, within the offsets at the two ends** | It needs no new format, and changes nothing for a clock that never stepped |

**Test.** `BackupTest.aRestoreToATimeIsNotMisledByClocksThatWereWrongForAWhile` has a fast clock before the time and a slow one after it. Both failed without the fix.

**What is left.** A clock that is set back and stays there writes the same files whether it went wrong or was put right. The first case needs the earlier clock's reading and the second the later one's, so no search serves both. A clock that is wrong at either end of a chain is therefore still trusted.
`aRestoreToATimeIsNotMisledByAClockThatStaysBehind` is expected to fail.
