# How much to leave to MicroRaft

MicroRaft decides elections, what a follower accepts and what is committed. Reading its source showed that its storage, snapshots
and timers don't fit a node with one loop and a log on disk, so those are ours. This uses its `impl` classes, in `Consensus` and
`RaftExecutor`: run many seeds of the simulation before changing its version.

| What 0.9 does | What we do |
|---|---|
| Logs and swallows exceptions from its callbacks | Callbacks only buffer. Applying and all I/O happen outside it, and we compare its state with ours after each call |
| Runs `replicate` later, on an executor | We drain its executor within the call, so an entry is appended in the term in which it was computed |
| Keeps the log in the heap, and drops it at each snapshot | It keeps about 16 entries. We fill every append from our log |
| After a restore, its next snapshot can claim to keep entries from before the restore | With a snapshot every 16 entries it keeps at most one |
| Walks back one entry a round trip, and never lowers a match index | A rejection carries the follower's commit index, and the leader jumps there |
| Sends an append for each new commit index | That news waits for the next entry or heartbeat |
| Waits for a follower's reply before it sends more | An entry leaves in the tick that seals it, with up to eight unanswered |
| Drops an append that starts below the follower's commit index, new entries and all | The leader goes back once for each loss |
| Learns no term from a refused pre-vote | We adopt the term |
| Counts a pre-vote for a term that has since begun | We drop it |
| Waits out the timeout for a leader that has stepped down | That leader's own request for votes ends the wait |
| Throws if a follower reports more than the leader's log holds, as one on another cluster's folder did | The leader ignores the reply and logs it once. This lasts only while its own log is the shorter |

## Sending ahead

The first version of sending ahead went back at every rejection. One lost packet has all the appends behind it rejected, so the
leader sent several copies, the follower dropped the later ones with their new entries, and those drops were new losses. Every
entry still committed, so no check noticed. In the simulation, with an entry each millisecond and round trips of 3 to 6 ms, one
2 ms cut left that follower's traffic at 5 to 8.6 times its usual size, with no fall in the next second. Appends are now numbered,
and a rejection of one from before the last going back is ignored. `LostAppendTest` holds the traffic within 5% of the usual.

## Timers

Timeouts count pulses of 62.5 ms, which all of a node's groups share. A pause of any length is at most two pulses, so it starts no election
on the paused node, and all heartbeats go in the same packets: four a second to each peer. With 100 idle stores
[a node took](../experiments/stores/README.md) 1.6 to 2.0% of a core after three minutes. In the minute after its start it took 7 to 29%,
while the JIT worked. With 12 stores it took 1.2 to 2.0%.

Coarse timers had a cost that we had not foreseen. Two followers whose pulses are in step time out together, grant each other's
pre-vote and split the real vote: the median failover in 60 simulated runs was 1,516 ms. Now a follower that is itself standing
ignores the pre-vote of a lower-ranked rival whose log is no longer. The same 60 runs take 1,061 to 1,180 ms.

## Failover on slow nodes

Twice the outside checks killed a node, emptied its folder and restarted it, and its shard had no leader for about 2.6 s. We
suspected the restarted node's messages, but it connected more than 2 s after the election, and 205 simulated restarts 0 to 2 s
after the kill all failed over within 1.2 s. The survivors were slow: they logged the closed connection 0.1 to 0.8 s after the
fault began. Emptying the folder, on the disk that they shared, may have slowed their syncs, which we did not measure. Slowing
the survivors in the simulation gave stalls of that length, for two reasons:

- Each pulse was scheduled from when the last one ran, so the loop's lateness was added to the timeout 18 times over. Pulses now
  keep to a fixed rate, and a late turn makes up at most one that it missed.
- A follower that had just voted began a new pre-vote, counted a grant left from its last one, and deposed the winner.

Seconds from the kill until a new leader serves, as median and worst of 40 seeds. Each survivor's loop blocks again and again
for 0.5 to 1.5 times the given time. A slow sync also delays messages by that time.

| Survivors | Before | Fixed rate only | Old grants dropped only | Both | Both, with up to four pulses a turn |
|---|---|---|---|---|---|
| Healthy | 1.1, 1.2 | 1.1, 1.2 | 1.1, 1.2 | 1.1, 1.2 | 1.1, 1.2 |
| Block for 100 ms | 2.6, 2.9 | 1.7, 3.3 | 2.6, 2.9 | 1.6, 1.9 | 1.6, 1.8 |
| Syncs of 60 ms | 2.3, 4.0 | 2.7, 5.3 | 2.3, 3.0 | 1.7, 1.8 | 1.7, 1.8 |
| Syncs of 100 ms | 4.6, 9.2 | 3.9, 7.6 | 3.0, 4.0 | 2.1, 2.8 | 2.1, 2.9 |
| Syncs of 200 ms | 8.7, 17.1 | 8.4, 18.3 | 5.6, 7.1 | 4.0, 5.4 | 3.9, 10.1 |

With three or four pulses a turn, syncs of 400 ms also deposed live leaders. With two they did not.

A leader that could send but not hear cost two timeouts: its own before it stepped down, and then its followers'. They now take its
pre-vote as notice that it has gone, which took 40 runs from between 1.9 and 2.2 s to between 1.3 and 1.4 s.
