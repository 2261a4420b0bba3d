# After a restart at `storage_full`, no merge fits any more

**Found by** an independent model tester of the [stall on a short disk](bug-backlog-fills-a-short-disk.md), on real processes.

**How it showed.** Payment was down, and large orders had brought `storage_full` at 90 of 256 MiB free, with three shards. The nodes restarted, and each order was read once. Free room fell to between 0 and 13 MiB,
most of the rows were dead copies, and none of 2,796 orders settled when payment returned.

**Causes.** The tester named the first, and each of the others showed once the one before was mended.

1. A read may write its order again, as after a cold start, and reads were not stalled.
2. Room was kept only for merges that were due, and only a checkpoint shows that. By then it had taken the room.
3. The disk is looked at once a pulse, and in one pulse a new leader can start calls that write tens of MiB.
4. An order that waits for the warehouse takes half as much again as one that waits for payment. With room scarce, payment took all of it, and the whole backlog grew.

**Fix.** In a stall a read that would write is dropped and tried again, and gets 503 after 2 s. Room is kept for the largest merge that fits whenever a checkpoint is owed, and the log gives up its old segments if a merge
needs that. Work that can wait gets an allowance for each pulse, which follows the room that is left. On a short disk a step [is held back](bug-short-disk-bad-orders-hold-up-sound-ones.md) while a later step of its group has a call due.

The same case now keeps over 80 MiB free at each look, and settles its 2,600 orders within 40 s. Four of the reads got 503.

**Test.** `FullDiskTest.theBacklogFinishesOnAShortDiskIfEachOrderIsReadAfterARestartWhichWritesItAgain` failed before, and again with only the first cause, and with the first three, mended.

**Cost.** At `storage_full` an outage of the warehouse also holds up authorizations. While disks have no room at all, an order that is overdue reads 503. Steps on separate `--service-nodes` don't wait for each other.
