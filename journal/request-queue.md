# One queue for all requests

## The problem

Only new orders were shed, so [a crowd of anything else made a cluster collapse](bugs/crowds-collapse-a-shard.md). The excess waited in sockets, where nobody knew its age.

## The rule

Reading a request is cheap, so the node reads all that comes, and decides afterwards what to spend on it. `RequestQueue` does that for every route with a key and for every forwarded request.

| Part | Why |
|---|---|
| A turn serves requests at once for 8 ms. The rest wait, and get slices of 1 to 10 ms between the loop's other tasks | A sale's requests still join their tick, and begun work never waits for long. No cost has to be estimated |
| Each route has a lane, and lanes share the time by start-time fair queueing. A kind of forwarded request has four shares | A crowd delays only its own route, and a forwarded request has cost something already |
| Large requests, and those of a customer with many waiting, wait in a second line | A few callers can't fill a route |
| A request may wait for 2 s, oldest first | A stall refuses nobody |
| A line that refuses over 5% serves its newest first | Otherwise every answer would come just as its caller gives up |
| Past 2,500 a second, refusals are sent after 2 s, and their requests are freed meanwhile | A caller that ignores `Retry-After` still waits for its answer |
| After a leader has shed a kind, each of its answers lets the forwarding node send 1.1 more | The leader then pays for about one refusal in ten answers |
| An HTTP/2 connection that brings only a crowded route is read after the others | Its lag says nothing of the room for orders |

[`Admission`](steady-admission.md) stays for new orders, since it knows their deferred cost and chooses who gets in. It now also goes by the lag of their lane.
A refusal from the queue is true, since nothing of that try has been done. It says nothing of earlier tries. A leader tells a write from a repeat before it queues it, so a shed copy is never served later.

## What failed

Each figure is one run on a busy machine: three nodes on half a core each, a sale of 1,500 orders a second, and `h2load` sending again as soon as it was answered.

| Design | Crowd, open requests for each node | Result |
|---|---|---|
| A full lane refuses at once | Reads, 64,000 | 5,000 to 10,000 answers a second and 300,000 refusals, where a small crowd got 41,000 to 67,000 answers. There was no sale in this run |
| Refusals are held for 2 s | The same | 28,000 to 31,000 answers and 75,000 to 98,000 refusals, against 34,000 to 49,000. All orders were placed |
| The same | Reads, 160,000 | Up to 566 orders a second were turned away. The crowd's sockets woke the loop and were all read in one turn |
| Every socket that fills a buffer is polled, and read last | The same | Worse: the sale's own connection fell behind and never caught up, and 3,006 orders were left undecided |
| **Only a crowd's sockets are read last** | The same | All 136,500 orders were placed, and no lead moved. Reads got 8,000 to 12,000 answers and up to 206,000 refusals, against 20,000 to 32,000 |

New orders first had two shares. In the scenario `overload` the reads of accepted orders were then refused, and took 14 s with their retries, where they had taken under one. Equal shares did not cure that.

Reading a crowd's connections slowly would keep its answers at full speed on paper. It was not built, since the requests would age unseen again.

## Results

Each row is one run. The first four were on a quiet machine, side by side with the build before this work, while new orders still had two shares. The others were on a busy one, with equal shares.

| Run | Before | After |
|---|---|---|
| `overloaded_shard_collapses.py`: undecided of 109,874, and moves of the lead. The first figures are from the busy machine, and the second include the work on leads | 83,263 and 15 | 0 and 0 |
| 6,250 and then 9,000 orders a second on half cores, with a freeze of 1 s: not placed, and the median second's p99 at 9,000 | 0, and 153 ms | 0, and 165 ms |
| `overload`: accepted a second of 14,000 and of 32,000, and not placed afterwards. Neither left any in doubt | 9,547, 11,259 and 2,209 | 10,193, 9,569 and 5,455 |
| `polls`: not placed | 0 | **8,449**, with the load's own cores full |
| `polls`: not placed, and the worst second's read p99 | 0, and 281 ms | 0 and 0, and 864 and 473 ms in two runs |
| `reads`, at about 4.5 times the capacity: orders not placed or in doubt, new leaders, and seconds until calm | A smaller crowd left 26,616 in doubt, with 16 new leaders | 0, 0 and 1 |
| The same run: the crowd's answers a second, and the fewest in any 5 s, against 38,207 for a small crowd | | 17,866 and 14,136 |
| 10,000 orders a second on thirds of cores, with the load's cores full: accepted a second, in doubt of 180,000, new leaders, backlog at the end, and the worst second's read p99 | 7,615, 0, 0, 3,137 and 3.4 s | 8,535, **531, 4, 16,702 and 13.7 s** |

`verify` passed after the run of `reads`, and was not run after the others. The later builds also have the work on leads, ticks and drains.
We did not find out whether the bad run of `polls` came from the two shares or from the load. Refused reads are sent again, so a load that is nearly full may not recover from them.

## Reads before more orders

The queue [hid an overload from `Admission`](bugs/overload-refuses-reads.md) in two ways. Reads wait in a lane whose lag it did not feel, so it raised its limit while they were refused.
And it takes orders from its reserve until a lag reaches 3 s, which no lag in the queue ever does, since the queue refuses after 2 s.

`ReadsBeforeOrdersTest` models a node that can take 2,000 orders a second, and offers it 5,000 for 20 s.

| Design | Result in the model |
|---|---|
| `Admission` feels only the orders' lane | 70,901 reads were refused |
| It feels the reads' lane too | 58,107 were refused. The reserve lasted for about 15 s, since the queue held the lag at 2 s and slowed the intake |
| A read that has waited for 1.25 s also ends the reserve | None was refused. Reads waited for 1.4 s at the surge and for about 120 ms afterwards |
| That, with no exception for crowds | A crowd of reads turned 7,275 to 9,322 of 20,000 orders away |
| That, with the exception, and a read's lag counts a quarter | None was refused, but reads waited for up to 746 ms, where the test allows 600 |
| **The same with a third** | It passes |

Reads count as a crowd and brake nothing if there are over ten for each order taken, if they take over half of the loop's time, or if another route has waited longer.

### On real processes

`experiments/brakes/round` played each pair side by side on a quiet guest with 32 cores, four clusters at a time. *Before* is 38f3cfa53. In `thirds`, three nodes with a third of a core each are offered 10,000 and then 16,000 orders a second. In `overload`, half cores are offered 14,000 and then 32,000.
The load had five cores. In `overload` it was 22 to 680 ms late at its p99, so those figures are only an indication.

| Sale | Figure | Before | A read's lag counts in full | Before | **It counts a third** |
|---|---|---|---|---|---|
| `thirds` | Accepted a second, of 10,000 | 8,138; 7,785; 6,856; 10,000; 7,449; 9,094 | 5,782; 7,224; 6,477; 8,342; 7,278; 8,676 | 7,056; 7,251; 6,991 | 6,710; 6,410; 7,001 |
| | Of 16,000 | 10,843; 10,570; 11,580; 14,520; 10,905; 13,648 | 8,819; 9,793; 9,570; 13,279; 8,079; 12,767 | 9,986; 10,406; 11,333 | 9,435; 8,650; 9,919 |
| | The worst second's read p99, in s | 2.8; 1.9; 2.0; 0.7; 1.1; 1.3 | 4.1; 0.9; 1.5; 0.8; 0.8; 0.6 | 3.1; 1.2; 1.5 | 2.8; 2.3; 1.2 |
| | In doubt | 0; 0; 524; 0; 0; 0 | 73; 0; 0; 0; 0; 0 | 0; 0; 0 | 0; **590**; 0 |
| `overload` | Accepted a second, of 14,000 | 9,974; 12,122; 12,879 | **8,038; 9,326; 9,865** | 8,239; 10,348; 10,575 | 8,261; 10,966; 11,110 |
| | Of 32,000 | 12,310; 13,339; 11,120 | 12,831; 12,665; 11,701 | 10,105; 10,669; 11,779 | 9,856; 11,241; 11,108 |
| | The worst second's read p99, in s | **16.1; 11.5**; 1.2 | **19.1**; 5.7; 1.8 | **14.6**; 2.6; 1.4 | 6.3; 1.7; 1.5 |
| | In doubt | 0; 0; 0 | 730; 0; 0 | 0; 0; 0 | 0; 0; 0 |

The full lag turned away a fifth more orders than `overload` needed, and once a sixth of a sale that the old build carried whole. A third costs nothing that shows in `overload`, and up to 17% in `thirds`.
**The regression shows only in some runs,** all with the load's own cores about 90% busy or more: four of the old rule's 17, and none of the new rule's six. So the model shows the cure more clearly than these runs do.
In one of those four the queues refused 55,757 reads, while the cluster beside it, which felt the reads' lag, refused none and accepted as many orders.

Orders were in doubt only in runs in which a lead moved, under either rule. We did not trace that.
`verify` passed after one run of each sale with the full lag, and was not run with a third. One pair each of `reads` and `cold` showed no loss.
With the full lag, stalls of 1 and 2 s on a half core at 3,000 orders a second turned nobody away in three runs.

**The bad run of `polls` came with a full load.** With three cores for the load, it left 8,726 orders unplaced, and release 0.6.0 left 17,653 in doubt. With seven, both placed all, and the worst second's read p99 was 326 and 201 ms, and 232 with the full lag.

### What else was tried

`experiments/brakes/door-and-slices.patch` has these as switches, against 38f3cfa53.

| Variant | Result |
|---|---|
| Orders are judged before they wait, and those that wait count against the credit | The queue then refuses hardly any, but no more were settled. Beside a crowd of reads 2,131 and 6,765 orders were not placed, against 186 to 1,903 |
| A slice may last 100 ms, since on a slow core reading starves serving | A crowd of reads got 20,698 answers a second, against 15,187. That run also had two moves of a lead and three orders in doubt, so it needs more runs |
| That, and a slice is as long as the pause before it | Beside a crowd of reads, 7,684 orders were in doubt |

## What is left

- **A refusal is not cheap enough.** By the first row above it costs about 5 µs and a read about 25, so a crowd of reads at several times the capacity gets far less than 80% of a full node's answers. In a profile, Netty's decoding of HPACK was a quarter of the reading and refusing.
- **A node that can't read all that comes leaves orders undecided,** whatever it admits. Its sockets fell 11 s behind in one such run. In `deep`, a twelfth of a core left 35,000 of 120,000 in doubt before the change and 46,000 with the full lag in one pair, and none in two others.
  In `tenfold`, release 0.6.0 and every variant left two thirds or more in doubt. Only a cheaper refusal would help.
- A lane is charged only for the time that a request takes at once. Reads from disk on other threads are not counted.
- Shoppers' reads share a lane with a crowd of reads, and are refused as often.
- The rates of the crowds in `bench/spikes` are not calibrated on a quiet machine, and nginx was not tried.
