# An order that only the archive gave back forgot its former region

**Found by** a model tester. Release 0.6.0 has it too.

**How it showed.** Both providers had been changed, and a shard was restored to before its archived orders. They came back from the archive. Their refunds then went to the new provider and failed, and their forgotten keys were charged again.

**Cause.** A shard asks its former regions only about orders up to its last one at the recovery. It searches the archive after it has opened, so those orders lay beyond that mark.

**Fix.** The mark is at least the time of the recovery.

**Test.** `RegionChangeTest.anOrderThatOnlyTheArchiveGivesBackIsRefundedAtItsFormerRegion`.

**Cost.** None, unless the node's clock is ahead at the recovery. New orders' calls then ask the former regions too, until that time has come.
