# Orders that were accepted while one service was rolled back were lost by the remedy

**Found by** a model tester, on real processes (K118).

**How it showed.** With `--service-nodes`, payment's folders alone were put back. Orders got 202 until payment had a leader that showed this. `status` then demanded a restore of every node, after which they read 404.

**Cause.** Intake can't tell a service that is down from one that is about to start on old folders, and it must accept orders while one is down. `recover` refused a shard whose groups had forgotten events.

**Fix.** From cluster version 5, `recover` mends an old step. Recovery already replaces all that a step knows of an order, so it only had to find every order, and to join the streams again.

- It takes each order that intake has not finished, and each that any step has a row or a parked event of. The providers' lists are not enough: a stock that is sound may wait for word that shipping has forgotten.
- Before the old group opens, it raises its inbox's marks to what the others saw acknowledged, and numbers its next batch after their marks. Lowering the others' marks would have been shorter, but any late message could then undo it.
- A listed call does not count as the trace of a lost replay, since intake knew of it. A stuck order would otherwise be charged with no operator.
- The step takes intake's reading of its outage clock. Intake passes over earlier readings, so attempts would stand still in the next outage.
- A confirmed order whose failed capture was being replayed reads `failed` again, since that replay may have brought a new card.

A node that starts is also not ready while a group that it leads is being compared, or has closed and has yet to hear that the others know. That wait ends after 3 s, so a service that is down keeps no other from being ready.

**What storms found.** I rolled one step back to the middle of a storm, and told the judge of no rollback. The first 90 seeds showed two more bugs:

| Seeds | Bug | Fix |
|---|---|---|
| 2 | Intake kept asking the step's former leader, since the new one had a lower term | The presumed leader's own word replaces the guess |
| 1 | A stream stood still after the recovery, in a run with late packets. By the code, a late receipt of the dead step raises a mark that the step has forgotten | A receipt names its timeline |

**Tests.** `RecoveryTest.anOrderThatIsAcceptedWhileOneServiceIsRolledBackOutlastsTheRemedy` and `OldStepTest`. On real processes, `experiments/finds/old-folders/one_step_goes_back.py` (at commit 185d7e7a). The late receipt has no test of its own.

**Cost.** Such a recovery reads all orders on intake's nodes once. An order whose payment token only the lost folders had reads `stuck` and uncharged, and its dead letter says to cancel it. An added service misses the old step's events that it had not taken.

## An old intake

An old intake accepts orders while it can reach none of the newer groups. `recover` refused it, since no group knew from which position to list the orders that it had lost, and the restore of every node then lost the new ones.

Intake now asks each step for its position once a minute, and stores that while it is known to be current. If it turns out to be old, recovery lists each step's calls from the stored position.
Listing from the start of the timeline would have needed no new message, but an adapter that has deleted old calls refuses such a list whole. A position in every receipt would have cost 60 bytes for each batch.
The streams are now joined before any order is decided, since joining them drops intake's outbox, which carries the decisions.

A lost replay leaves its order stuck again unless the providers' verdicts show that it went on. The cost is one message and one small write a minute for each step.
`OldStepTest.anOrderThatAnOldIntakeAcceptsWhileTheStepsAreDownOutlastsTheRemedy` passes unchanged, and two tests beside it are new. On real processes, `intake_goes_back.py` kept all 24 orders.

## Folders from before a move

A group that lay wholly on the old nodes never started again if its members had changed since the copy. A start gate's floor included the change that the others' map records, and no folder reached it. The directory is often such a group.
7 of 150 seeds met that, and the storms had left moves and repairs out since.

The floor now leaves that change out on a folder that `restore` has marked, and always in the directory, whose leader completes its rows from its own map. The members stay those of the map, and the new term lies above the change's.
`membership.pml` with `REPORTED_FLOOR` shows that the peers' logs are floor enough while only one disk is lost, in 7,051,884 states, and in 7,409,172 with two founders. I ran it after a first try of the code, and it has no rollback of a majority.
Seed 5 then showed that such a leader handed over to nobody, since it waited for a follower to reach an entry that no log had.

The storms have their moves and repairs back, and roll back the service's founders that are still in service. A step passed 45 seeds of 45. Intake passed 19 of 20. In seed 18 two voters of a step wait for an operator's word on a sole witness, which the simulation never gives.
`aDirectoryThatHasMovedOntoTheStepsNodesSinceTheCopyWorksAgain` passes unchanged. No script shows this on real processes.

## What is left

If the old nodes hold the directory and start while all others are down, they begin an era of their own. Where the map has changed since the copy, the others then exit with 78, as after a restore that left them out.
That showed on real processes with an old intake. Their message says to put their folders of the same copy back. If intake's are among those, its later orders that no provider has heard of are lost.
`OldStepTest.theOthersRejoinAnOldDirectoryThatHasStartedWithoutThem` is expected to fail. No fix was tried.
