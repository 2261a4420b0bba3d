# Orders that had piled up were refused far below the backlog limit

**Found by** a model that read the changed tests: a sale had been put off by 3 s to get past [the wait at a cold start](bug-two-clusters-after-a-restore.md). The cases with an unchanged limit were found while fixing that.

**How it showed.** Three real nodes had a limit of 2,400, with payment down and 120 orders a second, each sent again until it was decided. Each cell is one run.

| Orders accepted before the first `backlog_full` | Before | After |
|---|---|---|
| All nodes restart with the limit lowered, under an even load | 0 | 2,391 |
| All nodes restart with the same limit, and one customer orders | 12 | 2,238 |
| Each node is frozen for 3 s in turn, and one customer orders | 518 | 2,232 |

**Cause.** A shard borrows as it uses its allowance up, which keeps ahead of a steady flow. All that has waited for a leader arrives in one tick, before any loan can. The wait at a cold start only made the pile larger.

**Fix.** An order that finds no room is not refused at once. Its transaction is dropped, and it is tried again every 50 ms for 0.4 s, or until 2 s after a cold start, when lenders may still lack leaders (`RoomWait`).
A refusal ends all waiting in that shard for 5 s. A waiting order can be overtaken by a refusal of its own key, and [the fence](bug-10-late-try-after-refusal.md) then stops it like any late try.

| Wrong guess | What happened |
|---|---|
| Spare a new leader's orders the wait if its shard is already full | After a cold start the first leader hands over within a moment, with the shard full and the loans on their way |
| Count the wait by the clock alone | The tests' small log stalls for over a second after a burst, and no loan commits meanwhile. Each try now waits for a commit too |

**Tests.** In `BacklogLimitTest`, `aLoweredLimitHoldsIfAnEvenSaleBeginsAtOnce`, `aLoweredLimitHoldsIfASaleInASingleShardBeginsAtOnce`, `noOrderIsRefusedEarlyIfTheSaleBeginsWithARestartOfAllNodes` and `noOrderIsRefusedEarlyIfANodeFreezesAndThaws` failed before. `onlyAShardsFirstRefusalsWaitForALoan` guards the cost.

**Cost.** A full shard's first refusals come 0.4 s later, and so do those after each change of its leader. On top of the slowest failover that the outside check has seen on a quiet machine, that is 1.9 s of the promised 2 s.
After a cold start they come up to 2 s later, and orders that have already waited get `unavailable` instead.
