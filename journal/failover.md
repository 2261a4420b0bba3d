# Making faults and moves cheap

## The problem

On twelve one-core machines a kill cost some accepts 2.2 s and a freeze 2.0 s. A rolling restart had requests sent again, the slowest after
3.2 s. Accepts' p99 passed 250 ms while nodes joined, and overloaded nodes held elections.

Real runs below are of `flash` on a 32-core guest that other work kept busy, one run each. Unless it says otherwise, each of three nodes had
one core, and the load shared two with the simulators. Above 4,000 orders/s the load itself often ran late, by up to seconds.

## Kills, freezes and stops

Six shards, 2,000 orders/s:

| Fault | Before | After | What changed |
|---|---|---|---|
| SIGKILL: slowest accept | 1.38 s | 0.15 s | A link that closes is dialled again at once. If that fails, followers begin a pre-vote |
| SIGSTOP: slowest accept | 1.70 s | 1.19 s | The client took 1.6 s to leave a silent node, longer than the election. It now takes 1 s |
| Two SIGTERMs: requests sent again | 554 | 0 | The node drains its connections, and the client takes an unsent request to the next node |

A closed link alone was not taken as the signal: a proxy that resets both followers' links would depose a live leader. A failed dial still
only starts a pre-vote, which the other follower refuses while it hears the leader. The simulated network raises false alarms too.

The last row partly changes what is counted. A request that no node has seen now goes elsewhere within the same try, and its time still
counts. The alternative was a header that says that a node is leaving, which costs every answer a look-up and misses an idle client.

A later run, on a busier machine, took 0.29 s after the kill and 1.37 s after the freeze, and sent 24 requests again at a SIGTERM. The stopping node
had refused a probe, and the client gave up the answers that were still to come. It now does so only when a probe times out. Six SIGTERMs
in a row, with warm-ups of 6 s, then had nothing sent again. The slowest accept took 1.2 s at the first, on cold nodes under a load that ran late
itself, and 0.3 s at the others. A freeze in that run cost 1.65 s.

**The shorter patience was wrong under overload.** With all three nodes on one core and a step from 5,500 to 11,000 orders/s, nodes were silent
for over a second. The client abandoned 343,024 requests and sent them through the other nodes, and for 15 s only 1,274 orders a second
settled. It now gives a node that was slow to answer a probe up to 4 s. Two more runs abandoned 15,677 and none.

## Returns and joins

A node that returned took all its shards at once, with a reserve of 300 orders before it shed, since it had no recent rate. That is the
likely source of the 3.2 s, which is about the longest `Retry-After`, but it did not recur here. The reserve is now at least 2,400, and busy groups
return one at a time. With 24 shards, 5,000 orders/s and a warm-up of 5 s, the worst second's p99 at two returns was 326 and 270 ms
before, and 332 and under 100 ms after. That is too close to the noise to count as a gain.

Three nodes joined three, two to a core and without the optimizing compiler. Beside the load, 300 orders/s went over HTTP/1.1 through nodes drawn at random:

| | Their p99 | Slowest |
|---|---|---|
| No warm-up | 589 ms | 909 ms |
| A warm-up of 3 s, which confirmed no order (two runs) | 377 and 255 ms | 1,040 and 727 ms |
| 6 s, and the two stalls below removed | 74 ms | 126 ms |

Stale maps were suspected first, wrongly. Sampling the loop's stack whenever it ran late showed two stalls of about 300 ms. At a node's first
leadership the metrics read a protobuf map, which builds every descriptor; no warm-up covered that. And the member that a new node asked
loaded Jackson's mapper. A new node also used to enter the map before its warm-up, with its port closed.

## Needless elections

- **A slow leader's heartbeats** were counted in its own pulses, two a turn, while its followers counted true time. Only idle groups, such as
  the directory's, showed it. A late loop now sends one in every turn.
- **A slow heir was deposed by its own voters.** Between its vote and the winner's first append a follower has no leader, and began a pre-vote
  that the other voter granted. One hand-over went through four terms in 63 ms. Voters now ignore pre-votes for 0.75 s.

Simulated seeds, of 20, in which an idle group lost its leader within a minute. A turn takes 0.5 to 1.5 times the given time:

| Leader's turn, followers' turn | Before | A heartbeat in every turn | And timeouts three times as long under strain |
|---|---|---|---|
| 400 ms, 10 ms | 14 | 0 | 0 |
| 700 ms, 10 ms | 20 | 0 | 0 |
| 100 ms, 900 ms | 13 | 13 | 4 |

**The last column was a mistake.** It multiplied a clock that already ran slow on a late loop. On twelve overloaded machines, a trio whose turns took
about 0.7 s had no leader for 11 s after a cut. The simulation gave 22 s. A strained node now counts true time at half speed, and takes
5.7 s there, most of it round trips of such turns. The longer election timeout stayed: with turns and delays of 200 ms it took the worst of 40
failovers from 4.0 to 2.5 s.

## Repairs under overload

We expected to have to slow repairs down. The opposite was true: on those machines snapshots came at 2 MiB/s, and replicas were unready for
minutes. A follower that was behind got one append of 512 KiB, or one chunk, for each round trip, and a node read no more from a peer in a turn
than from a caller. Now 2 MiB of appends may be on their way, chunks grow up to eightfold to keep 12 MiB/s, and peers get 8 MiB a turn. A
simulated copy between nodes with turns of 50 ms went from 257 s to 10 s. No repair of gigabytes has been run since.

On real nodes that shared one core and were offered 10,000 orders/s, a frozen node's shards had a leader after 2.4 s. It had caught up and led
again about 4 s after it woke. Both of two runs gave that.

## Twice the capacity

Three nodes on one core, stepped from 5,500 to 11,000 orders/s. None held an election. Orders settled a second, after the step:

| Admission's headroom | 5 to 20 s | 20 to 35 s | 35 to 50 s | Typical p99 of reads, at the end |
|---|---|---|---|---|
| 1.3, as it is | 3,111 | 4,748 | 6,034 | 733 ms |
| 1.1 | 3,952 | 5,096 | 5,951 | 541 ms |

So the goal of 90% is met only after half a minute, and a refusal, which waits for the same loop as a read, is not quick. The lower headroom may be better here, but it
takes three times as long to recover from a hiccup, and one run each did not justify that.

Reading less from callers while turns took over 150 ms was built and dropped. In one run each it settled 3,318 and then 4,855 a second against
3,626 and 3,975, and reads were no faster.

## A starting node took itself for cut off

In a rolling restart under the outside check, three orders failed twice through the node that had just started. Its cold loop stood still
for 0.3 to 0.6 s at a time while it connected and caught up. It counted that as its peers' silence, gave up after a second, and then gave the
retries no patience. A grace period after a start would have covered only that case. A stall of the node's own loop now doesn't count as
silence, as it already didn't for Raft's timers and the links' beats. A request still waits 3 s at most.

## A kill and a freeze at the peak

The goal is that the limits hold again within 5 s, and also while the node returns. `bench/sick-node/run.py killed frozen` ran three one-core nodes at 6,250 `flash` orders a second. Each row is one run of a later build than the row above,
while the cost of an order fell and the JVM's flags changed. No order went undecided. A *slow* second has an accept p99 over 50 ms, and is counted from the fault or from its end.

| Killed: slowest accept, and slow seconds | Its return | Frozen | Its thaw | `verify` |
|---|---|---|---|---|
| 0.79 s; all 14 | 31 of 55 | 1.47 s; 1, 2, 6, 10 | 9 of 55 | Not run |
| 0.50 s; 1, 4, 8, 9, 11 | 13 of 40 | 1.85 s; 1, 2, 10 | 3 of 15 | Passed |
| 0.63 s; 1 to 4, 6, 11 | 8 of 50 | Not run | | Not run |
| 0.65 s; 1 to 7 | 5 of 62 | 1.29 s; 1, 2, 5 | 1 of 12 | Passed |
| 0.64 s; 1 to 3, 5 to 7 | 8 of 62 | 1.91 s; 1 to 3, 7 | 2 of 12 | Passed |

**So the goal is narrowly missed.** The frozen node had taken back only one to six of its eight groups, so those columns flatter it. In the last two kills the load's own lag was near 20 ms.

We expected that serving a returning follower from the log would need pacing. A survivor's profile, second by second, said otherwise: that cost one second in which its loop took 51% of the core in place of 39%.
After the kill the optimizing compiler took 28% to 47% of the core for three seconds, and two collections took 35 and 44 ms. At the return, the slow seconds are mostly the catch-up and the first hand-overs to the node that has just warmed up.
