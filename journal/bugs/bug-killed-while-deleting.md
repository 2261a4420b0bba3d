# A node that is killed while it deletes replicas refuses its own folder

**Found by** an independent model tester that checked a record of requests, on real processes and a file system with slow syncs. [Our own check of the log](bug-late-log-mount.md) had made it.

**How it showed.** A node came back after its replicas had been rebuilt elsewhere, and was killed twice just as it began to delete them. From then on it exited with "The log is missing or empty".

**Cause.** A start logs a new epoch at once, and notes it beside the rows in the background. A deletion empties the store's log at once, and deletes the rows in the background. A kill between left rows with an old epoch beside an empty log with a new one,
which is how a log that was begun under a bare mount point looks.

**Fix.** A replica is not deleted while its epoch is being noted.

**Test.** `DismissalTest`. It cost nothing.
