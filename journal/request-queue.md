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

## Reads before more orders: a fix that is not in

The queue hides an overload from `Admission` in two ways. Reads wait in a lane whose lag it does not feel, so it raises its limit while they are refused.
And it takes orders from its reserve until a lag reaches 3 s, which no lag in the queue ever does, since the queue refuses after 2 s.

`experiments/brakes/reads-before-orders.patch` mends both. Its `ReadsBeforeOrdersTest` models a node that can take 2,000 orders a second, and offers it 5,000 for 20 s.

| Design | Result in the model |
|---|---|
| `Admission` feels only the orders' lane, as it does now | 70,901 reads were refused |
| It feels the reads' lane too | 58,107 were refused. The reserve lasted for about 15 s, since the queue held the lag at 2 s and slowed the intake |
| **A read that has waited for 1.25 s also ends the reserve** | None was refused. Reads waited for 1.4 s at the surge and for about 120 ms afterwards, and 1,960 orders a second were taken |
| That, with no exception for crowds | A crowd of reads turned 7,275 to 9,322 of 20,000 orders away |

In the patch, reads count as a crowd and brake nothing if there are over ten for each order taken, if they take over half of the loop's time, or if another route has waited longer.

**On real processes it was not clearly better.** Each row is one pair of runs side by side, of one barely warm node on half a core. The machine was several times as slow as usual, the load's cores were full, and `verify` was not run.

| Offered a second | Figure | Without the patch | With it |
|---|---|---|---|
| 5,000, 9,000 and then 1,000 orders | Accepted a second | 786, 563 and 676 | **228, 495 and 286** |
| | In doubt, and the backlog at the end | 79,372 and 5,594 | 6,353 and 369 |
| | The worst second's read p99 | 29.4 s | 15.6 s |
| 2,000 orders, in two spans | Accepted a second | 1,208 and 1,879 | **414 and 1,361** |
| | In doubt, and the backlog at the end | 0 and 5,168 | 0 and 406 |
| | The worst second's read p99 | 3.1 and 11.4 s | 5.9 and 2.9 s |
| 1,000 orders, and a large crowd of reads | Accepted a second, and in doubt | 326 and 1,309 | 467 and 0 |

It does what it is meant to, but it finished only about half to two thirds as many orders. We did not find out whether that is the patch or the machine. Ending the reserve may leave a cold node at its floor for too long.
Play `overload`, `polls`, `reads` and `cold` with it on a quiet machine before taking it in. The bad run of `polls` is still unexplained.

## What is left

- **A refusal is not cheap enough.** By the first row above it costs about 5 µs and a read about 25, so a crowd of reads at several times the capacity gets far less than 80% of a full node's answers. In a profile, Netty's decoding of HPACK was a quarter of the reading and refusing.
- **An overload of orders now delays the reads of accepted ones,** also with equal shares, as the last row shows. The section above has two causes and a patch.
- A lane is charged only for the time that a request takes at once. Reads from disk on other threads are not counted.
- Shoppers' reads share a lane with a crowd of reads, and are refused as often.
- The rates of the crowds in `bench/spikes` are not calibrated on a quiet machine, and nginx was not tried.
