# A failover closed a shard that had forgotten nothing

**Found by** seed 8238379, with each service on nodes of its own.

**How it showed.** Intake closed its shard, and said that it had forgotten events. Two single disks had been rolled back, 8 s apart, so the first guess was that
the start gate had let a committed entry go. That guess was wrong. A trace of the header showed that the new leader had all 12 of the outbox's batches.

**Cause.** After a cold start a group stores the number of its last batch, here 5, and sends no more until the shard's other groups have shown marks that are no higher.
It goes on making batches meanwhile. When the last group had answered, the leader cleared that number and at once sent batches 6 to 12, which had committed long before.
The clearing had not, and the leader lost its term. The next leader still found the number 5, heard that payment had taken batch 12, and drew the right conclusion from a wrong premise.

**Fix.** The group stays paused until the entry that clears the number has committed. The rule was always that nothing leaves a node before the write that allows it has committed.
Here that write was not the one that made the batch.

**Test.** `SagaTest.aSenderThatLosesItsLeaderAsItHearsItsSubscribersWordStaysOpen`.
