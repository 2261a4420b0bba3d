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

## Where the right clocks have no majority

This part is open. Segments are now dated by the middle one of three clocks, which closed the case above. `OutvotedClockTest` shows what remains, with one shard and no split.
It places five orders before the chosen time and five 35 s after it. The nodes' clocks are wrong by an hour, and payment's is right. No restore refused.

| The warehouse's clock | The nodes' clocks | Earlier orders restored | Later orders restored |
|---|---|---|---|
| Right | Wrong in any of the four ways below | 5 | 0 |
| The nodes' | Set back 35 s after the chosen time | 5 | **5** |
| The nodes' | Set ahead before it | **0** | 0 |
| It sends no `Date` | Either of those two steps | 5 | 0 |
| It sends no `Date` | Behind since the nodes started | 5 | **5** |
| It sends no `Date` | Ahead since the nodes started | **0** | 0 |

**Causes.** `SegmentSearch` takes a chain's last segment at once if its time is early enough. So a step back by an hour in a chain's last seconds misleads a restore to any time of the hour before.
And `TimeOfDay.isConfirmed` is true once both providers have answered, even if one has told no time. The one right clock then can't outvote the node's, yet the segment counts as checked.

**Seed 1082010072011** fits the first cause. Its warehouse echoes each node's clock. The leader of `orders-1` was set back an hour at 53.8 s and lost power at 55.1 s, and a restore to 18.6 s chose a state from about 35 s later. That state counted on a split of which the other shards knew nothing yet, so the restore refused.

| Option | Why it is not done yet |
|---|---|
| Refuse a time if a chain's offset between its age and the time of day has jumped | It would turn both steps into refusals, but it can't see a chain that was wrong throughout. It was not tried, since the release's code was frozen |
| Count only a provider that has told the time as a witness | Beside adapters that send no `Date`, every `--before` would then need `--skip-damaged`. It was not tried either |
