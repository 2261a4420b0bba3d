# Taking the stalls off the loop

## The problem

[Traces](where-the-latency-goes.md) blamed most slow requests on collections, syncs, checkpoints and the compiler, and on the long tick that followed each.
With ticks of 12 ms, a direct request needs at most 5 ms in the load, one period and about 4 ms to commit, and a forwarded one a period more. So the floor of the p99 is about 33 ms, and a stall of over 17 ms breaks the limit.

All figures are from `flash` on three pinned cores of a busy shared machine, whose speed drifted by a quarter between runs. Variants took turns within one cluster, so compare only within a table.
[Syncs](syncing-off-the-loop.md) have a file of their own.

## Taken from the prototypes

These were not timed again by themselves. The traces' file has what each prototype gained.

- Checkpoints, merges and a warm compiler run at nice 10. The prototype called the code warm only once the loop took a quarter of a core, which a node might never reach before a sale. It is now a tenth.
- A forwarded request is answered as soon as its reply comes.
- The young generation has 768 MiB, where it had 192. The prototype's 900 left old objects little more than the requests' budget and the recent rows may take. Its pages are not touched at the start, or every node of every local cluster would hold 1.5 GiB.
  One node that held and led a backlog of 5 million orders, and then drained 330,000 of them, reached 1.44 GiB of resident memory. At most 328 MiB of heap outlived a collection, and none was a full one.
  `bench/stress` was tried only on two cores, which starved its load, so it says nothing about this size.

## Polling stays

The plan was to read sockets as their packets come, which had cost 5% in spans of seconds. Here the mode changed every 250 ms instead, which takes the machine's drift out.
These are the µs of the loop and the sync thread for each order at 6,250/s, on each node in the last 18 s.

| Clients | Providers | µs an order | Change |
|---|---|---|---|
| At each tick | At every second tick | 220, 224, 203 | |
| **At each tick** | **Halfway through every second period** | 218, 224, 205 | 0% |
| At each tick | Halfway through every period | 229, 232, 215 | +5% |
| As packets come | Halfway through every second period | 234, 234, 215 | +6% |
| As packets come | As packets come | 246, 254, 236 | +14% |

So waking for each packet costs 14%, and what hurt was not polling but its place: everything was read inside the tick, ahead of three nodes' commit. `Poller` now reads providers between ticks, and clients there too once
they take a quarter of a period. A tick reads for half a period at most. Outside a tick each buffer is a task of its own, so peers' messages pass after a millisecond or one buffer.
Clients take turns with one buffer each. At first one could have sixteen in a row, which on a cold node keeps the others waiting for seconds. The table is from before that change.

| 12,500/s, three spans of 7 s | Accept median, ms | The median second's p99 | The worst second's | The loop, µs an order | TCP segments a second |
|---|---|---|---|---|---|
| All read in the tick | 26, 26, 29 | 53, 55, 63 | 98, 87, 101 | 162 to 166 | 2,670 |
| **Bounded** | 22, 23, 22 | 42, 46, 55 | 62, 65, 71 | 162 to 168 | 2,830 |
| Bounded, with ticks of 9 ms | 23, 27, 26 | 55, 52, 57 | 77, 94, 82 | 167 to 177 | 3,170 |

The load's own p99 lag was 9 to 13 ms, which is at the edge of a valid run. A span of each kind just after the step gave 50 unbounded and 54 bounded. At 15,000/s the nodes were 85% to 95% busy, no variant held the limit (54 ms at best), and two spans of six shed orders.
Two earlier runs at 12,500/s are void, since the load and the simulators had only four cores and ran 20 to 120 ms late.

## Shallow inlining stays

The JVM's own inlining limits [had saved 4% to 12%](where-the-cpu-goes.md) once warm. Two clusters ran side by side, each after a rehearsal of 20 s, at 2,083 orders a second and from 15 s on at 6,250.

| | The loop after 140 s, µs an order | The compiler at 60 s, µs an order | Seconds of the first 75 with a p99 over 50 ms | Tries refused; unanswered |
|---|---|---|---|---|
| **Shallow** | 182 to 188 | 30 | 31 | 0; 14,346 |
| The JVM's own | 168 to 173 | 190 | 68 | 25,316; 0 |

They save 8%, but a node then misses the limit for twice as long after a start, and a sale is judged by its worst minute. A fleet that is warm long before its peak can have them through
`LARKSPUR_JAVA_OPTS="-XX:FreqInlineSize=325 -XX:MaxInlineLevel=15 -XX:InlineSmallCode=2500"`.

One node of each cluster had heap regions of 8 MiB instead of 1, in the hope of less work for each region. Its pauses took 20 to 29 ms, and its peers' 12 to 18. In one pause of 14 ms, 10.8 went to copying objects.

## Against the budget

One last run at 6,250/s, with a window of a minute and the profiler on, passed `verify`. An order cost 215 µs. The median second's accept p99 was 35 ms, and the worst second's 68, when the load's worst lag was 26.
No run of 0.3.0 stood beside it, and the first column is from a quiet machine.

| µs an order | Release 0.3.0 | Budget | Now |
|---|---|---|---|
| Log and sync | 17.6 | 10 | 10.0 |
| Sockets, loop and waking | 28.8 | 18 | 30.4 |

The second misses its budget. Of it, 10.0 are the sockets' system calls, 6.3 waking, and 14.1 Netty's pipeline and small helpers, where no method had over 2.2 in an earlier profile.

## What is still slow

Of 28 seconds at 12,500/s with bounded ticks, 12 had a p99 over 50 ms. Eleven of those had a young collection on one of the nodes, and only one second with a collection stayed within the limit.
The other 16 seconds had 34 to 54 ms. A collection took 27 ms and came every 5 s on each node. The pause follows the orders in flight, so only fewer objects for each of those will shorten it.

The loop still waits for the disk when it saves a changed map, syncs a vote, starts a replica, or reads an entry back for a follower that is far behind.
