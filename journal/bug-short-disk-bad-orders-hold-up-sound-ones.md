# On a short disk, bad orders hold up sound ones

Still open. It came with the fix for [a backlog that outgrew its disk](bug-backlog-passes-the-point-of-no-return.md).

**Found by** an independent model tester of the late fixes, on real processes.

**How it showed.** At `storage_full`, the warehouse refused 150 orders by SKU, or one of two regions was down. None of 30 sound orders of that shard was authorized in the 70 s watched.
With room, all were confirmed within 10 s. Nothing is lost: they go on once the others are stuck.

**Cause.** `GroupRuntime.putLaterStepsFirst` holds a step while a later one has a call due. A call that the gate holds back stays due, so the hold doesn't lift.

**Tried.** Leaving out calls that the gate suspects, unless their operation is down. The test below and `FullDiskTest` then pass, but a backlog that is itself of the bad kind is let through payment, and fills the disk.
In a trial, `FullDiskTest`'s backlog had a third or a quarter of the used room free, and the warehouse refused the SKU that those orders share for 60 s. With the change, under 1 MiB stayed free and
the backlog had not finished two minutes after the warehouse recovered. Without it, 4 MiB stayed free and all settled. That stall is worse than the delay, so the change was dropped.

**Left to try.** A limit on the bytes of the orders that may pass the hold.

**Test.** `BadOrdersOnShortDiskTest.norDoTheyOnAShortDisk` is expected to fail: 0 of 30 settle in 60 s. Its control, with room, passes. The region's case has no test.
