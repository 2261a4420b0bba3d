# One cut link makes a log grow without bound

**Found by** an independent model tester of the core, on real processes.

**How it showed.** With one link cut under load, a node had 1,536 MiB of log for 20 MiB of rows. Every shard answered `storage_full`, and still did two minutes after the link was back.

**Cause.** A follower without a leader holds a last entry that it doesn't know to be committed. No checkpoint can cover it, so it kept its segment and all later ones, which the node's other groups went on filling.
And segments were freed only as the log was written to, which a shut shop hardly does.

**Fix.** Once a second a log that has outgrown its size writes the entries of such groups again at its end, in one frame, and deletes what is then covered. Recovery needed nothing new, since an entry
already replaces any at its index. Only groups that a checkpoint can't help are carried: in an overload every group lags, and copying them all would double the writes at the worst moment.
A group that has entries in the log but no folder is now opened too, so that it can be deleted.

**Tests.** `LogSizeTest`, and `SharedLogTest.carriesAStalledGroupsEntriesForwardAndShrinksWithoutFurtherWrites`.

**Cost.** A stalled group's last entries are written once more for each GiB of log. More than 64 MiB of them are not carried.
