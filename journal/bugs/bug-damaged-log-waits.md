# One bad bit in a log kept a node unready for up to a minute

**Found by** an independent model tester of the record of requests, on real processes.

**How it showed.** The node was unready for 25 to 60 s, and logged that no peer had offered sound rows, though both had them.

**Cause.** What is left of the log begins after the damage, and so after the node's checkpoint. The leader's last checkpoint was older than that too, so its snapshot was of no use until its next one fell due.

**Fix.** A request for a snapshot says where the reader's log begins, and a source whose checkpoint is earlier makes one at once. The reader's next try, 5 s later, gets it.

**Test.** `DamagedCopiesTest.aDamagedLogIsMadeGoodWithoutWaitingUntilAPeersCheckpointIsDue`. On real processes the node was ready after 8 s, against 43 s. **Cost.** One early checkpoint, and a field in the request.
