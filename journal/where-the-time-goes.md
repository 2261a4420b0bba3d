# Where the time goes

## The questions

One machine can't run twelve nodes at the sale's rate beside their load, and it has neither stolen time, real packets nor zones. So these need separate machines:

1. In the brief's sale on twelve one-core machines, where does each core's time go, and each request's? Which machines are the slow ones, and why?
2. Do the limits hold while one of them loses power and returns? After payment has been down for 90 s, when has each machine drained its backlog?
3. How far can twelve be pushed, and what gives way first?
4. Do twelve machines of eight cores in three zones carry 100,000 orders a second, also while one zone is cut off?

## Method

Each node had a virtual machine with one core and 4 GiB, taken as it came. Their traffic went through tunnels that use that core, with round trips of at least 2 ms, and their speeds differ up to twofold.
Two such fleets, A and B, ran side by side, each with four machines for the load and four for the providers. `bench/fleet` played every part, at 3,000 `flash` orders a second for a minute and then at 25,000.
`bench/fleet-times` made the tables from each machine's own counters. A thread's division into computing and system calls is sampled by the kernel, and is the least exact figure.

## The first table

This is the brief's sale of 20 minutes, at commit 185d7e7a with its ahead-of-time cache. In A one machine lost power for 30 s. In B payment was down for 90 s. `verify` passed in both, and **both missed every limit.**

| | The limit | Fleet A | Fleet B |
|---|---|---|---|
| **How long it took** | | | |
| Orders accepted in 1,200 s, of 30,000,000 | All | 26,561,773 | 28,073,698 |
| Not placed; in doubt | 0; 0 | 3,425,455; 12,772 | 1,926,169; 133 |
| The nodes' CPU for an order, µs | 26 | 250 | 245 |
| All of the machines' busy time for an order, µs | 26 | 389 | 371 |
| **Single requests, as the median and the p99 in ms** | | | |
| Accept | 4.5 | 56 and 9,896 | 41 and 9,503 |
| Read | 4 | 47 and 328 | 38 and 194 |
| List | 4 | 47 and 332 | 39 and 197 |
| Settling before the fault, less the providers' time | 16 | 212 and 9,634 | 161 and 8,913 |
| **Phases: when half, 90% and all of the machines had finished, in s** | | | |
| From a start to the first answer, read every 5 s | About 4 | 29, 39, 40 | 24, 34, 53 |
| The drain of 2.25 million orders | 5 | | 415, 635, 655 |
| **Percent of the cores, over the sale** | | | |
| Computing: the loop | | 33.0 | 34.1 |
| Computing: the compiler and the collector | | 2.3 | 2.2 |
| Sending: the loop's system calls, which include the log's writes | | 4.9 | 4.9 |
| Sending: the tunnel and the kernel, which include 3 to 4 for the disk | | 25.9 | 24.7 |
| Disk: the threads that sync, flush and merge | | 6.2 | 7.3 |
| Waiting for the disk | | 0.6 | 0.7 |
| Waiting for the host, which withheld the core | | 13.1 | 10.0 |
| Waiting for requests or the next tick | | 13.8 | 16.2 |

**How the limits were counted.** An order's 26 µs are [the roofline](../experiments/floor/README.md#roofline), so the sale needs 0.65 of the twelve cores. An accept needs a round trip to its leader, one to a follower, and a sync of about 0.5 ms.
A read needs the two round trips. Settling needs the way to the leader, four commits and three round trips to providers. The drain's 5 s are its orders at 26 µs on the cores that the sale would leave. A start's 4 s are a JVM's own, with the heap's pages.
So the nodes took about ten times the least CPU, and the median accept ten times the least time. The drain took over a hundred times the least, since it got only what an overloaded sale left. That sale ended 570 s into the drain.

The accepts' p99 of ten seconds is the load's deadline. It resends an order that was turned away until then.

**Why the last ones were last.** These are the accepts that a node itself timed at over 50 ms, by what was true of it in the same five seconds. The first cause that fits is counted.

| | A: share of all slow accepts | Of that node's accepts | B: share of all | Of that node's |
|---|---|---|---|---|
| Its host withheld a fifth of a second or more | 29% | 34% | 11% | 18% |
| It had a third more orders than its share, from a slow peer | 46% | 13% | 29% | 10% |
| Its compiler took a tenth of a second | 3% | 12% | 6% | 8% |
| None of those: a slower processor, or a slow peer's commit | 21% | 12% | 54% | 9% |

Each fleet had one or two machines that could lead nothing. Their two heirs then carried half as much again, which a core that is 85% busy can't. So a trio with one bad machine turned orders away for the whole sale, while nine other machines kept up.
In B the last to drain were the nodes of such trios.

**So the machines were busy, and the tail came from a few of them.** They hardly waited for each other or for their disks. That calls for less work for each order, and for moving work off slow machines.

## Against release 0.5.0, on the same machines

These runs had three minutes at 25,000, and the figures are of the last two. The first row and the fourth are minutes 2 to 9 of the sale above. All passed `verify`.

| Fleet | Build | Accept median and p99, ms | Not accepted | The loop, µs an order | Idle |
|---|---|---|---|---|---|
| A | 185d7e7a | 55 and 9,896 | 10.3% | 201 | 13% |
| A | Release 0.5.0 | 33 and 1,139 | 0.001% | 159 | 22% |
| A | bde299c0, which moves leads by load and rehearses longer | 33 and 4,981 | 0.24% | 199 | 15% |
| B | 185d7e7a | 36 and 9,503 | 5.6% | 190 | 19% |
| B | Release 0.5.0 | 32 and 2,130 | 0.3% | 160 | 25% |
| B | 1714618f: four heirs for each node, and 48 shards | 59 and 9,503 | 5.2% | 210 | 7% |

Release 0.5.0 [had done far better on other machines](sale-on-twelve-machines.md), so these were poor ones. But **the new code was a fifth to a quarter dearer on both fleets**, which one machine had not shown so plainly. Each row is one run.

## Ticks and forwarding are not the cause

A node that led nothing still spent 15% of its core on the loop and 20% in the tunnel and the kernel. I took that for the fixed cost of ticks and of forwarded requests, whose replies flush every socket.
[Seven variants](../experiments/ticks/README.md) took turns every 8 s, for five minutes at 20,000 orders a second. Each cell has fleet A and then fleet B.

| Variant | The loop, % | Tunnel and kernel, % | Idle, % | Packets a second | Accept median, ms | The median second's p99 |
|---|---|---|---|---|---|---|
| As it was | 36.5, 34.6 | 23.8, 23.2 | 23.9, 22.2 | 1,654, 1,624 | 25.6, 25.4 | 93, 81 |
| Release 0.5.0's rule, which stretches ticks sooner | 34.5, 33.6 | 21.9, 22.1 | 27.8, 24.7 | 1,504, 1,488 | 27.9, 27.4 | 85, 76 |
| No early rounds for forwarded requests | 36.0, 34.3 | 24.4, 23.4 | 25.0, 22.9 | 1,657, 1,545 | 24.3, 25.4 | 68, 83 |
| That, and their replies flush nothing | 36.7, 34.7 | 23.6, 22.4 | 25.6, 24.2 | 1,653, 1,546 | 25.2, 25.4 | 75, 90 |
| Both of those, with 0.5.0's rule | 34.7, 33.3 | 22.1, 21.7 | 29.4, 26.9 | 1,443, 1,438 | 28.7, 26.9 | 74, 84 |
| Both of those, with ticks of 18 ms | 32.7, 31.2 | 20.5, 19.7 | 31.6, 32.1 | 1,253, 1,250 | 33.8, 33.3 | 92, 91 |
| The kernel's usual time slices | 35.6, 34.7 | 23.3, 22.6 | 24.2, 22.4 | 1,635, 1,648 | 27.0, 25.7 | 68, 87 |

**That guess was mostly wrong.** Forwarding's shortcuts and the time slices cost and gain next to nothing here. The old rule frees three points of a core, and even ticks of 18 ms free only nine.
No variant moved the p99 beyond its noise, since it belongs to the one or two slow machines. The load sends a tenth of its reads and a twentieth of its accepts to any node, so a machine that leads nothing still delays almost 1% of them.

Question 3 therefore needed no climb. These twelve were at their limit at 25,000, and missed the limits on latency at 20,000.

## Whole machines in three zones

Twelve machines of eight cores each ran eight nodes, with 192 shards and TLS. The load rose from 3,000 to 100,000 orders a second in 30 s.

**The first run** was of 185d7e7a, with a backup and an archive in one SeaweedFS, and orders due for the archive after two minutes. The nodes accepted 100,000 a second for five minutes, with an accept p99 of mostly 35 to 200 ms. It was **not verified**,
since three of the warehouse's twelve simulators fell behind and never recovered. It showed five faults of ours:

- With an archive on, nearly every list waited for the archive's store, also before anything had been archived. Their p99 was 60 to 130 ms at 3,000 orders a second, and 3 s once the store was slow. [That has its own entry](lists-and-the-archive.md).
- With no orders at all, 192 shards' backups kept the store at six cores, and their retries fought each other.
- Joining nodes used the store before they had its keys, and raised a false alarm.
- The disks were mostly reserved for others, so every node called its empty disk nearly full, and prepared no log.
- Nodes whose warehouse hung ran out of room to copy into, and one had a full collection of 772 ms with a quarter of its heap in use.

The machines were 85% busy at 1,040 orders a second for each node, which is half of the brief's rate. The loops took 390 µs an order, the compilers 119, and the other threads 150.

**The second run** cut a zone off, and is void through two mistakes of mine. The machines had an old script, so they waited for a store that was gone, and `--disk-limit` was divided among each machine's nodes.
It did show that all 193 groups had a stand-in within 6 s of the cut.

**The third run** was of e1d504f8, with no backup, no archive and no old orders. The warehouse had 24 regions. Zone 0 was cut off from the 210th second to the 450th, and the load ended at the 600th.

| Stage | Accept median and p99, ms | Its worst minute's p99 | Not placed | In doubt |
|---|---|---|---|---|
| Two minutes at 100,000 a second | 27 and 113 | 121 | 0 | 0 |
| The first 10 s after the cut | 46 and 7,045 | | 11,913 | 0 |
| The rest of the cut | 30 and 303 | 4,555 | 29,227 | 0 |
| The return, and 150 s after it | 24 and 285 | 490 | 1,001 | 0 |

So the fleet carried 100,000 orders a second without a zone, and placed all but 0.09% of them. **It missed the limits in every stage, and the run does not count:**

- One of the load's twelve parts began 20 s late, so the table adds up the other eleven.
- I gave the machines back while one part's `verify` was still checking. The other eleven found nothing broken, but there is no verdict on the whole.
- Two of the warehouse's regions had a sick host and answered in seconds, which spoils the figures for settling.

Before the cut the loops took 331 µs an order, and a quarter of the cores was idle. One machine's host withheld 59% of its cores, and two others led 185% of their share for it.
While the zone was away each node had only one possible heir, and the machines led between 59% and 200% of the mean. The orders that were not placed belonged to three of the twelve ranges of customers.
On the return, only 24 snapshots of about 60 MiB were fetched. The p99 was 1.5 to 5 s for 14 s, while the nodes opened some 5,000 links, and about 100 ms from 20 s on.

## The second table

Two new fleets of twelve, C and D, first ran three minutes of 647f109c and of release 0.5.0, crossed over. All four runs passed `verify`.

| Fleet | Build | The first minute's accept p99, ms | Then its median and p99 | Then not accepted | The loop, µs an order | Idle |
|---|---|---|---|---|---|---|
| C | 647f109c | 151 | 37 and 1,286 | 0.03% | 190 | 15% |
| C | Release 0.5.0 | 2,130 | 28 and 105 | 0 | 162 | 27% |
| D | 647f109c, on eleven nodes, since [one had crashed](starting-warm.md#a-cache-that-crashed-on-another-processor) | 214 | 39 and 5,538 | 0.6% | 180 | 13% |
| D | Release 0.5.0 | 91 | 29 and 115 | 0 | 166 | 25% |

They then played the two whole sales with f52a0938. It moves leads by load, brakes admission later, has the old rule for ticks, and writes calls straight into their batches. It also had a compiler flag that slowed cold nodes and was removed afterwards.
The nodes were given the flag that keeps the cache's machine code out. These are other machines than those of the first table, and their hosts withheld less, so **the two tables don't show what the code gained.** The limits are counted as above, and `verify` passed after both sales.

| | The limit | Fleet C, with a loss of power | Fleet D, with payment's outage |
|---|---|---|---|
| Orders accepted in 1,200 s, of 30,000,000 | All | 29,697,104 | 29,840,170 |
| Not placed; in doubt | 0; 0 | 302,813; 83 | 159,830; 0 |
| The nodes' CPU for an order, µs | 26 | 235 | 243 |
| Accept, as the median and the p99 in ms | 4.5 | 38 and 7,570 | 37 and 5,472 |
| Read | 4 | 39 and 217 | 38 and 199 |
| Settling before the fault | 16 | 147 and 3,686 | 132 and 1,557 |
| The drain: half, 90% and all of the machines, in s | 5 | | 290, 325, 355 |
| Computing, % of the cores | | 37.9 | 38.6 |
| Sending: the loop's system calls, the tunnel and the kernel | | 30.1 | 30.2 |
| Disk: its threads, and waiting for it | | 6.9 | 8.2 |
| Waiting for the host | | 8.6 | 6.2 |
| Waiting for requests or the next tick | | 16.4 | 16.8 |
| Slow accepts on a node whose host withheld a fifth, as a share of all slow ones | | 8% | 4% |
| On one with a third more orders than its share | | 33% | 18% |
| On one whose compiler took a tenth | | 8% | 5% |
| On the others | | 50% | 72% |

In C one machine lost 35% of its core throughout, and seven in ten of the orders that were not placed belonged to one quarter of the customers. D had no bad machine, and was simply too full for a drain.

## What stands in the way

1. **An order costs nine times its roofline, and the profile is flat.** [No single lever](a-cold-core.md) that we know exceeds 5%. The loop took 192 to 196 µs here, against 162 to 166 for release 0.5.0 in its short runs. [The additions and the cache's profiles](cost-of-the-additions.md) explain most of that.
2. **A quarter of each core goes to the tunnel and the kernel,** and ticks of 18 ms won back only three or four points of that.
3. **The tail belongs to one or two machines in twelve, whose work can go to only two heirs.** More heirs cost more packets than they saved, in one run at saturation.
4. **Admission turns orders away sooner than release 0.5.0 did.** [In overload](spikes-measured.md) it accepted about 60% as many.

Next, play today's build beside 0.5.0 with and without `-XX:-AOTReplayTraining`, and find how many such machines do hold the limits. The two sales with TLS, a backup, an archive and old orders on whole machines are still to be run.
