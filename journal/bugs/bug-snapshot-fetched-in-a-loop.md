# A snapshot is fetched over and over

**Found by** an independent model tester who attacked the [fix for damage](bug-07-last-copy-deletes-itself.md), which caused it.

**How it showed.** A node with a gap in its log fetched 114 whole snapshots in 30 s, and threw each away.

**Cause.** The leader's last checkpoint was older than the gap, so the log could not go on from it. The next heartbeat began the transfer again. We had foreseen that case and taken it for rare, but a gap in the last minute of the log is enough.

**Fix.** The files are kept, and every 5 s the replica asks only for what is new.

**Test.** `LargeSnapshotTest.aSnapshotThatIsOlderThanTheReplicasLogIsNotFetchedOverAndOver`.

**Cost.** The replica still waits for the leader's next checkpoint, up to a minute, and reads `damaged` meanwhile.
