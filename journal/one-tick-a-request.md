# One tick for each request, and one sync for each tick

## The problem

[On separate machines](rehearsing-on-three-machines.md) a calm second had an accept p99 of 35 to 46 ms, against a limit of 50, with a third of each core idle. Any small stall therefore broke the limit.
These are a request's waits with ticks of 12 ms, in ms. They come from the code and from [earlier traces](where-the-latency-goes.md), and only the sums were measured again.

| Wait | Direct, before | Forwarded, before | Either, now |
|---|---|---|---|
| In the load | 0 to 7 | 0 to 7 | 0 to 7 |
| In the socket, for the tick | 0 to 12 | 0 to 12 | 0 to 12 |
| For the leader's tick | | 0 or 10 | |
| The leader's tick, and then those of followers that join it | 2 to 4 | 2 to 4 | 2 to 4 |
| The timer by which a sync gathered the peers' batches | 2 to 3 | 2 to 3 | |
| Sync, acknowledgement and answer | 2 | 2 | 2 |
| **Measured p99** | | **35** | **26** |

A twentieth of the accepts and a tenth of the reads are forwarded, so they were the whole p99. Nodes tick in step, which made it worse: a question left with its node's entries, and mostly came just after the leader's tick.

## What was built

**The leader seals at once for a forwarded request.** The open entry is nearly always empty then, since requests are read and verdicts settled only in a tick. A seal that sends a round is allowed once between
two ticks, and not on a loop that is 85% busy. Without that bound, storefronts with no routing map would get an entry and a sync for each peer's batch.

**A follower endorses its leader in the question.** A read needs to know that no other leader had been elected when it began. The follower adds its term after the request has come. If the leader is still in that term, the two are a majority
of three that had voted for nobody later, which is all that a round would show. No clock is involved. The reply still waits for whatever it has read to commit. An endorsement stands for an append and its acknowledgement, so it carries
both tickets of [the start gate](start-gate.md). With only the acknowledgement's, a follower that had admitted the leader's twin could still vouch for the first process. Four voters, and nodes outside the group, take the round.

Random faults don't test this: with every forwarded request wrongly taken as confirmed, 200 seeds passed. `ForwardedReadTest` fails on that change.

**A sync begins when the last batch that is due has come.** Each tick's entries name their period, so a node knows whose batch is due. It waits at most half a period, and for a silent peer only once.

**The period grows as a core fills up, and peers share it.** A node with longer ticks than its peers would fall out of step, and sync for their batches as well as for its own.
Each node sends the period that it wants, and not the one that it has, or a long period would never end.

## What each gained

Three pinned cores ran `flash` at 6,250 orders a second. The mode changed every second, ten or twelve times each, and the figures are medians of those seconds. Counts are for one node.
The CPU is that of the loop and the sync thread. The load's own p99 lag was 6 to 8 ms, and is included. Compare only within a table.

| First run | Accept median | Accept p99 | Read p99 | µs an order | Writes to sockets a second | Syncs a second |
|---|---|---|---|---|---|---|
| As it was | 17.6 | 34.6 | 37.0 | 161 | 716 | 96 |
| Early seal and endorsement | 17.0 | 29.7 | 29.6 | 162 | 734 | 99 |
| No gathering | 14.8 | 31.6 | 33.0 | 167 | 787 | 194 |
| No gathering, and the sync begun before the joined tick | 14.6 | 31.0 | 32.5 | 165 | 788 | 203 |
| No gathering, early seal | 14.8 | 26.8 | 27.0 | 170 | 988 | 195 |
| No gathering, early seal, endorsement | 14.6 | 24.9 | 24.9 | 164 | 810 | 195 |
| The same, and no tick joins a peer's | 13.6 | 23.9 | 23.4 | 172 | 838 | 246 |
| The same with joining, at 9 ms | 11.8 | 23.5 | 22.9 | 180 | 1,045 | 257 |
| No gathering, at 7 ms | 10.4 | 20.6 | 21.6 | 194 | 1,280 | 312 |

| Second run, all with early seal and endorsement | Accept median | Accept p99 | Settling p99 | µs an order | Writes | Syncs |
|---|---|---|---|---|---|---|
| No gathering | 13.9 | 25.1 | 140 | 147 | 808 | 193 |
| Until the last batch, or a third of a period | 14.6 | 26.2 | 145 | 136 | 780 | 88 |
| **Until the last batch, or half a period** | 14.8 | 25.9 | 143 | 136 | 767 | 87 |
| The same, with no early seal that sends a round | 14.4 | 25.4 | 135 | 131 | 751 | 81 |
| That at 10 ms | 12.6 | 22.5 | 129 | 137 | 891 | 98 |
| At 16 ms | 17.8 | 31.1 | 148 | 128 | 595 | 69 |
| At 20 ms | 21.4 | 36.8 | 156 | 121 | 484 | 54 |

Early rounds gain nothing on three nodes, where every forwarder is a follower. They stay for larger clusters, where the first table's fifth row shows what they buy and cost.
From 16 ms on, providers' answers were read in every period and not in every second one, as they are now.

A third run had 15,000 orders a second, at which the loops were 55% busy. The load's own p99 lag was 11 to 13 ms, which makes it void as a test of the limits, and the cold nodes had shed orders before the window.
The period then grew with the square of the busy share, from 12 ms at a half.

| Third run | Accept median | Accept p99 | µs an order | Syncs a second |
|---|---|---|---|---|
| Always 12 ms | 20.4 | 39.7 | 107 | 123 |
| Stretched, to about 15 ms | 24.6 | 45.9 | 102 | 99 |
| Stretched, with no early rounds | 25.6 | 48.7 | 103 | 86 |
| Stretched, with no reading of clients between ticks | 27.2 | 52.5 | 101 | 89 |
| Stretched, with no gathering | 23.5 | 47.2 | 106 | 167 |

So stretching from half a core was too soon: it paid 6 ms for CPU that the node did not need. After [runs on twelve machines](sale-on-twelve-machines.md) the usual period became 10 ms, and the longest 16.

## Wrong guesses

- **That syncs are cheap.** Here a second sync in each period costs about 6 µs an order, so the first version simply dropped the gathering. On rented machines the sync thread and the disk's kernel threads take a tenth of the core at
  a hundred syncs a second. Waiting for the last batch gives nearly the same latency with fewer syncs than before.
- **That ticks should shorten while a core has room.** Each millisecond of period is 1.4 ms of p99, so 18 ms needs ticks of about 6. On those machines packets and syncs already take a quarter of the core, and would then take nearly half. The aim of 18 ms was given up for that.

- **That a store knows whether its seal will write.** The engine writes slots and starts waiting calls only at the seal, so during a drain the first version's early seals escaped their bound.

Storefronts with no routing map were not timed again. They should get an early round in most periods, and so up to twice the packets between peers until the loop is 85% busy.

## Not built

- One follower's acknowledgement could ride on its next append. That saves 160 of about 2,200 packets a second, and loses the faster of two answers.
- A read could be answered before the entry in flight commits, if that entry doesn't touch its order. It would save 2 to 4 ms for reads only, and the accepts would still set the limit.
