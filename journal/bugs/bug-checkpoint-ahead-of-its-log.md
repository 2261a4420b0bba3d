# A checkpoint could lack rows whose deletes its own log had not synced

**Found by** reading the change that took syncs off the loop. No release had it.

**Cause.** A checkpoint freezes its rows, waits 2.5 s, and leaves out those that are deleted meanwhile. Since that change a replica may apply a committed entry that it has not yet synced,
so the checkpoint waited for the log to reach the entry at which it froze. It did not wait for the later entries whose deletes it had acted on.

**What could follow.** If the log's disk stalled while the rows' disk did not, a power cut left rows without some orders' slots, and a log without the entries that finished those orders.
The peers would send those entries again. But if both were lost and declared gone, the last copy had orders with no state at all, where it should only have been a little old.

**Fix.** A checkpoint first stops dropping rows, and is written once the log has synced all that had been applied by then. Waiting for the log to catch up with the rows would not do, since on a slow disk it never does.

**Test.** `StalledSyncTest.noCheckpointGetsAheadOfTheSyncedLog`, of whose four cases two failed.
