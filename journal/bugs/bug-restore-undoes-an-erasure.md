# A restore, or a file that was put back, undid an erasure

**Found by** its authors, who stated it as a limit. It is K28.

**How it showed.** After a restore, an order showed the address that had been erased since the backup. A file that was put back into the archive kept its addresses for good.

**Cause.** Only the shard knew of an erasure, and forgot it after one sweep.

**Fix.** The providers take a note of each erased order, and the shard remembers each erased customer and sweeps by the clock. [Erasures that last](../erasures-that-last.md) has the options.

**Test.** `UnwitnessedTest.anErasureOutlastsARestore` was expected to fail, and passes. `ErasureTest` has cases for archived orders and two restores, for providers that are down, and for returned files. `erasure_outlasts_a_restore.py` in [the finds](../../experiments/finds/README.md) shows it on real processes.

**A recovery without the providers' lists** found no notes, which was L27a. Adapters now [keep and list them for good](../erasures-that-last.md#when-the-adapters-have-deleted-their-calls).
`ErasureTest.anErasureOutlastsARecoveryWithoutTheProvidersLists` was expected to fail, and passes. `soDoesThatOfArchivedOrders` is new.

**Stated limits.** Erasures from before cluster version 5 have no notes. The backup keeps erased data until its files expire (`erasedDataStaysInTheBackupUntilItsFilesExpire`).
A deleted file's blocks are not overwritten (L27c), which `ErasureIT` shows through a second link to the file.

We had thought that an unanswered undo keeps erased data on the nodes. `anUndoThatTheWarehouseDoesNotAnswerKeepsNoErasedDataOnTheNodes` finds none in the rows or the logs. While a booking is in doubt, the erasure is refused.

**Unsent events of the feed** kept an erased order's metadata for as long as Kafka was down. They are stored by number, so finding one order's would take a number in every order's row. Instead, from cluster version 5, `UnsentMetadata` reads the waiting events in pages after an erasure.
`ErasureTest.metadataLeavesTheRowsWhileTheFeedIsDown` was expected to fail, and passes. The cost is one reading of the feed's backlog for each run of erasures, and a repeat of `order.placed` may lack the metadata that its first copy had.
