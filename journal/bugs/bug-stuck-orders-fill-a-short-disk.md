# Orders that got stuck at the warehouse filled a short disk

**Found by** an independent model tester of [the allowance on a short disk](bug-short-disk-bad-orders-hold-up-sound-ones.md), on real processes. The hold before it had the same fault.

**How it showed.** At `storage_full` the warehouse was down for 65 retry budgets of 2 s. Payment authorized 2,132 of 3,415 large orders meanwhile, free room fell from 63 to 21 MiB, and nothing settled when the warehouse returned.

**Cause.** An order that got stuck left its queue, and so gave its allowance back while it kept its room. With no call due there was no limit at all.

**Fix.** The limit holds for as long as the disk is short, and parked calls count until verdicts make up for them. If nothing is left to try at the later steps and none is down, one order may go, to find out whether they work.

That rule [has changed since](bug-pending-orders-stand-still-on-a-short-disk.md).

**A wrong turn.** That one order first went in an outage too. With 24 shards and that budget, free room still fell to 20 MiB.

**Test.** `FullDiskTest.theBacklogFinishesOnAShortDiskIfTheWarehouseIsDownForManyRetryBudgets`, which never came to rest before. The tester's script now authorized 276 of 3,484 in the outage, and all had settled 50 s after it. One run.

**Cost.** On a short disk a step's calls in flight are limited with healthy providers too. A warehouse that fails every order and passes its health check still takes one order a shard in each retry budget. A new leader begins with a new allowance.
