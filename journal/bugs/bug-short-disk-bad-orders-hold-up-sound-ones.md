# On a short disk, bad orders hold up sound ones

It came with the fix for [a backlog that outgrew its disk](bug-backlog-passes-the-point-of-no-return.md).

**Found by** an independent model tester of the late fixes, on real processes.

**How it showed.** At `storage_full`, the warehouse refused 150 orders by SKU, or one of two regions was down. None of 30 sound orders of that shard was authorized in the 70 s watched.
With room, all were confirmed within 10 s. Nothing is lost: they go on once the others are stuck.

**Cause.** A step was held while a later one had a call due. A call that the gate holds back stays due, so the hold never lifted.

**A first try.** Leaving out calls that the gate suspects, unless their operation is down. The test below and `FullDiskTest` then pass, but a backlog that is itself of the bad kind is let through payment, and fills the disk.
In a trial, `FullDiskTest`'s backlog had a third or a quarter of the used room free, and the warehouse refused the SKU that those orders share for 60 s. With the change, under 1 MiB stayed free and
the backlog had not finished two minutes after the warehouse recovered. Without it, 4 MiB stayed free and all settled. That stall is worse than the delay, so the change was dropped.

**Fix.** `LaterSteps` limits bytes in place of stopping all calls. What is in flight at a step, and what the later steps have gained since the disk became short, must stay under what the group may write in a pulse. A sound
order gives its bytes back when it is through. Orders that a later step's gate suspects would use the allowance up, so they wait in a queue of their own. A gate for several regions now has the region among a call's traits.
A step that is held also asks its provider's health check, or it would go on blaming an outage that has ended.

**A wrong guess.** The queue for the step's own suspects could not serve. After an outage all orders that share a card are in it, and the sound ones stood behind the bad.

**Tests.** `BadOrdersOnShortDiskTest`, where 0 of 30 settled before, and `HttpProviderTest.theRegionIsATraitOnlyWhereAGateHasSeveral`. `FullDiskTest.theBacklogFinishesOnAShortDiskIfTheWarehouseFirstRefusesIt` is the trial above, with orders that are alike and with
orders that are not. Both cases fail without the limit. On one real node, all 30 were confirmed within 10 s in both of the tester's cases. One run each.

**Cost.** Up to about a fifth of the spare room for each term of leadership, and one more write of each order that is held back. One more prefix of queued calls. Bad orders with nothing in common can use the allowance up, and then hold up the rest until they are stuck.
