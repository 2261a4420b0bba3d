# One failed sync in a merge stopped a node's purges

**Found by** a model tester (K120).

**How it showed.** One sync failed as a merge of the directory's rows wrote its manifest. An erased address was still on that node 120 s later, with 60 s promised. The error was never logged.

**Cause.** The merger kept its failure for the store's next checkpoint to throw, and an idle store has none. A purge waits for every store's merge.

**Fix.** The loop throws that failure when it retries merges, which is every 10 s. The node halts with the cause, as it did for a busy store, and its next start deletes what the merge has left.
Trying again in place was turned down, since after a failed sync nobody knows which manifest counts, and so which files may go.

**Test.** `SortedDatabaseTest.aMergeThatCouldNotWriteItsManifestIsThrownThoughNoCheckpointFollows`.

**Cost.** A restart of that node.
