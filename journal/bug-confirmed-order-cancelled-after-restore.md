# After a restore, a confirmed order can be cancelled (open)

**Found by** an independent model tester who kept a record of requests, on real processes.

**How it showed.** An order was stuck at the warehouse in the backup. It was replayed and confirmed, but its capture never reached payment. After the restore the warehouse was down. The order read `stuck`,
its cancellation got 202, and everything was undone. An order that had been rejected ended `cancelled` in the same way.

**Cause**, by reading. `Reconciler.holdsUp` lets an order that was stuck before the restart be cancelled on one provider's answer. Payment has no trace of a replay whose hold needed no renewal, until the capture or the void arrives.

**Not tried**, for lack of time: let only the warehouse's answer free a cancellation. After a plain restart no order could then be cancelled during a warehouse outage, which is part of bug 22.

**Test.** `BeyondARestoreTest.aConfirmedOrderCanNotBeCancelledWhileTheWarehouseIsDown`, expected to fail.
