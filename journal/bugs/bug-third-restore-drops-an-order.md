# After a third restore, recovery dropped a charged order

**Found by** a model tester, on real processes (K65).

**How it showed.** The providers listed the order, `recover` brought nothing back, and its key was charged and booked again.

**Cause.** Recovery took every absent order for archived if its stamp was below the newest archived one. That holds only within one history.

**Fix.** Such an order gets its key at once, and is withheld until the archive's index has answered. It is then recalled or brought back, and decided from the providers' calls. The contest for its key is settled while the shard is still closed, since a rival may have calls under way afterwards.

**Test.** `ArchiveRestoreTest.anOrderOfAnotherHistoryComesBackWithItsKeyThoughALaterOneIsArchived`. The case passes on real processes.

**Cost.** It needs cluster version 5. Such an order gets 503 for about 5 s after its shard opens, and `recover` may have ended before it is counted as lost.
