# B54: a backup that caught up filled the heap

**Found by** a model tester.

**How it showed.** When the backup's store returned, an idle leader's live heap rose from 38 MB to over 800 MB. With the heap that a node chooses in 2 GiB, it exited with `OutOfMemoryError`.

**Cause.** `StoreWorker` watches each piece of work with a timer of 10 s. The timer held the work's callback, and that held its segment. A catch-up stores segments back to back, so 10 s of them stayed alive.

**Fix.** The timer knows the work only by a number. Cancelling it would also do, but a queue of timers may keep a cancelled one until it is due.

**Test.** `StoreWorkerTest.aCallbackIsLetGoOnceItsWorkHasEnded`.

**Cost.** None.
