# Syncing off the loop

## The problem

The loop wrote and synced the log itself. Any stall of a disk therefore held up every request of its node, and every group that the node led, though the two other copies were well.
Such stalls were behind [27% to 80% of the requests over 50 ms](where-the-latency-goes.md). [An earlier try](polling.md#syncing-off-the-loop) was left out, because it cost CPU and broke seven tests of elections.

## The rules

One thread writes and syncs one frame at a time, while the next gathers on the loop.

| What | Waits for | Why |
|---|---|---|
| A leader's entries | Nothing | They promise nothing about its own disk |
| The leader's own part in a majority | The sync of that entry | Otherwise one crash and one lost disk would lose a commit |
| Any other message, such as an acknowledgement or an answer at the start gate | The sync of its group's last record | As before, but a quiet group no longer waits for a busy one |
| Everything | The sync of any vote, term, epoch or membership | These *barriers* are synced on the loop, so the rules of elections, twins and members are as they were |
| Applying an entry, and with it a fence's position | Its commit | It is then on a majority's disks, which a cold start hears from |
| Writing a checkpoint | The local sync of its last entry | Rows that are ahead of their log look like another node's |
| Deleting a segment or a replica's folder | The sync of the record that let it go | |

MicroRaft's own task for counting the leader's copy is dropped, and `Consensus` tells it what is synced. In [the start gate's model](../tests/models/start-gate.pml) a leader now has an unsynced tail that
a crash takes away. The rule holds in 58 million states, and Spin finds a lost commit if the leader counts that tail. The other models still sync before they send.
The simulated sync has a thread of its own too, and a new fault delays it by up to 4 s.

A leader whose disk hangs could go on for ever on its followers' disks, while its unsynced entries filled the heap. So after 2 s it falls silent, and the others elect one of themselves.

## One sync a tick

With the loop no longer blocked, each peer's batch began a sync of its own. Nodes that follow each other tick in step, so a tick's sync now waits a sixth of a period for their batches.
These are two spans each of one run at 6,250 orders a second, with counts for one node.

| | Syncs a second | The sync thread, µs an order | TCP segments a second | Accept median, ms | The median second's p99 |
|---|---|---|---|---|---|
| On the loop | Not counted; about 250 in the traces | | 2,590, 2,390 | 13.6, 14.4 | 29, 32 |
| On the thread, at once | 188 | 11.5, 11.2 | 2,750, 2,790 | 14.6, 15.1 | 33, 32 |
| **On the thread, gathered** | 99 | 7.8, 7.4 | 2,440, 2,450 | 16.7, 16.8 | 35, 34 |

Changing modes every 250 ms put the whole change at 2 µs an order less than syncing on the loop in the warmest span, and 6 more in the one before. So it costs about no CPU, and about 3 ms of latency while the disks are well.
The worst second of a span was 43 to 45 ms on the loop and 62 to 90 on the thread. That was not traced, and a later run, whose simulators no longer flushed in bursts, had 38 to 42 once it was warm.
What it buys was timed only with the prototype: a p99 of 29 to 37 ms instead of 103 to 121 when each disk stalls now and then. `StalledSyncTest` shows the commits that go on meanwhile.

## What failed

**Syncing everything on the thread.** The end of a sync reaches the loop only at its next turn. With turns of 60 ms a failover took 2,028 ms where the test allows 2,000, with turns of 700 ms it took 10.5 s for 7,
and with turns of 200 ms one seed of that test never ended. Syncing only the votes on the loop left two of those three failing. So the loop also syncs by itself while it runs later than 40 ms plus four
of its last syncs. A sync is then small beside a turn, and a slow disk can't cause the lateness that would keep it there.

**Slow disks no longer made the loop late**, and lateness was what stretched Raft's time-outs. Slow syncs now count as strain by themselves.
