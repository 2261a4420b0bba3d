# The sale on twelve one-core machines, with open orders in slots

The goal is 25,000 `flash` orders a second for 20 minutes on twelve one-core nodes, with every order decided. In the worst minute, 99% of accepts and
reads must take under 50 ms, of lists under 100 ms, and of settling overheads under 250 ms. The median accept must stay under 20 ms.

**The goal is not met.** Twelve nodes now keep up with that rate, which release 0.1.0 [did not](sale-runs.md#the-sale), but they miss every latency limit.
The highest rate seen to hold all the limits was 9,000 a second, for one minute. A minute at 15,000 missed them, and no rate between was tried.

## Method

Two fleets were started separately on 6 January 2027, and no guest was swapped. Each node had one core, 4 GiB and an 8 GiB disk, and default settings without
TLS or an archive. The only other program of ours on it read `/proc` every 10 s. The load ran in four parts on machines of eight cores. Each provider had four
regions, on machines of four cores in fleet A and six in fleet B. In fleet A the load, the simulators and `verify` were always those of 7c4e55d.

```sh
./larkspur load … --workload flash --rate 3k --step 1m=25k --duration 21m --part K/4 --start-at TIME
./larkspur verify … --retry-budget 15m --part K/4 --save partK.json
```

Each sale followed an earlier one in the same processes, so the JVMs were warm. Figures cover a whole run, with its start at the lower rate.

## Every run

| Run | Fleet, commit | Orders a second | Offered | Accepted, and all settled | Undecided | Tries told `overloaded` | `verify` |
|---|---|---|---|---|---|---|---|
| 1. Trial, cold | A, 7c4e55d | 3,000 for 20 s, 25,000 for 2 minutes | 3,060,000 | 3,057,939 | 2,061 | 52,999 | Not run |
| 2. Earlier sale, cold | A, 01466ed | 3,000 for 10 s, 12,000 for 20 s, 25,000 for 80 s | 2,270,000 | 2,269,302 | 698 | 41,267 | With run 3 |
| 3. **Sale** | A, 01466ed | 3,000 for a minute, 25,000 for 20 minutes | 30,180,000 | 30,179,022 | 978 | 45,376 | Passed |
| 4. Control, cold | A, ec5ea85 | 3,000 for 10 s, 25,000 for 70 s | 1,780,000 | 1,602,405 | 177,595 | 727,823 | Not run |
| 5. Earlier sale, cold | B, e3887b7 | 6,000 for 10 s, 20,000 for 25 s, then 15,000 and 9,000 for 65 s each | 2,120,000 | 2,117,186 | 2,814 | 29,178 | With run 6 |
| 6. **Sale** | B, e3887b7 | 3,000 for 20 s, 25,000 for 15 minutes | 22,560,000 | 22,560,000 | 0 | 16,369 | Passed |

No order was refused for good, and no try failed for another reason. A cold run began on empty disks, just after the nodes had started. Before run 1, one load
sent nothing, because 20 s were too few for it to get ready.

Each cell below gives the median, the p99 and the worst minute's p99, in milliseconds.

| Run | Accept | Read | List | Settling overhead |
|---|---|---|---|---|
| 1 | 27; 2,409; 4,293 | 27; 701; 950 | 27; 696; 930 | 84; 2,425; 4,047 |
| 2 | 25; 2,835; 3,736 | 26; 672; 864 | 26; 664; 856 | 73; 3,097; 3,818 |
| **3** | 25; 202; 598 | 26; 194; 391 | 26; 192; 389 | 77; 451; 1,204 |
| 4 | 199; 9,765; 9,896 | 158; 1,729; 1,917 | 157; 1,745; 1,933 | 578; 10,093; 10,224 |
| 5 | 23; 1,270; 3,424 | 23; 451; 623 | 23; 447; 614 | 71; 1,557; 3,818 |
| **6** | 23; 137; 782 | 24; 135; 410 | 24; 134; 406 | 72; 320; 1,368 |
| Run 3's minute at 3,000 | 16; 34 | 15; 36 | 15; 36 | 51; 81 |
| Run 5's last minute at 9,000 | 18; 43 | 18; 44 | 18; 45 | 58; 110 |
| Run 5's last minute at 15,000 | 21; 94 | 22; 94 | 22; 95 | 68; 213 |

The control is short and cold, so compare it with runs 1 and 2 and not with the sale. It left 10% of orders undecided where they left under 0.1%, although a
profiler stalled two or three nodes in each of those. Its load also sent late, by 23 ms at the p99.

Run 3 did not slow down as the disks filled, to 2.4 GiB each, and it had no election. Its 978 undecided orders all fell in one minute and one part of the
load, for a cause that was not traced. In its third minute we ran one command on all nodes to read their counters, which stalled them for 0.5 to 0.9 s. That
is within the worst minute of reads and lists, but not of accepts. No minute of the sale came near the limits: the median second's accept p99 was 87 to 199 ms, by minute.

Run 6 decided every order and had no election. Its worst minutes began within 21 s of the step, and its earlier sale had reached only 20,000 a second. From its fourth
minute on, the median second's accept p99 was 63 to 119 ms. Run 5 left orders undecided only in its first 30 s, so a cold node still fails at a step.

## The nodes

Every guest reported an AMD EPYC of family 26, model 2, at 2.6 GHz. *Loop* is the median time of a fixed Python loop, so less is faster. It varied nearly
threefold between guests, and up to twofold on one guest within the hour. Shares of the core are means over the time at 25,000 a second.

| Node | A: loop before; after, s | Run 3: process; stolen; idle, % | Peak MiB | Run 4: the same | Peak MiB | B: loop before, s | Run 6: the same | Peak MiB |
|---|---|---|---|---|---|---|---|---|
| 0 | 0.12; 0.20 | 45; 4; 24 | 888 | 52; 2; 23 | 758 | 0.26 | 44; 2; 28 | 751 |
| 1 | 0.11; 0.23 | 45; 2; 26 | 841 | 60; 10; 4 | 866 | 0.24 | 52; 8; 12 | 743 |
| 2 | 0.23; 0.13 | 49; 6; 16 | 840 | 59; 13; 1 | 856 | 0.24 | 51; 6; 14 | 735 |
| 3 | 0.24; 0.25 | 45; 5; 23 | 886 | 61; 13; 3 | 862 | 0.16 | 47; 5; 20 | 726 |
| 4 | 0.20; 0.22 | 50; 8; 13 | 849 | 64; 9; 3 | 1,182 | 0.22 | 47; 4; 21 | 751 |
| 5 | 0.27; 0.27 | 52; 7; 13 | 856 | 64; 9; 1 | 1,006 | 0.21 | 51; 5; 18 | 738 |
| 6 | 0.22; 0.23 | 51; 5; 16 | 860 | 63; 9; 3 | 930 | 0.17 | 45; 7; 21 | 716 |
| 7 | 0.16; 0.10 | 47; 9; 16 | 848 | 58; 7; 9 | 973 | 0.22 | 49; 8; 13 | 777 |
| 8 | 0.19; 0.11 | 47; 3; 24 | 840 | 62; 8; 6 | 869 | 0.12 | 43; 1; 32 | 760 |
| 9 | 0.21; 0.30 | 50; 7; 15 | 861 | 62; 11; 1 | 975 | 0.18 | 51; 5; 17 | 766 |
| 10 | 0.24; 0.22 | 48; 5; 18 | 852 | 60; 11; 2 | 996 | 0.12 | 39; 1; 33 | 749 |
| 11 | 0.14; 0.13 | 44; 1; 30 | 833 | 59; 3; 16 | 941 | 0.14 | 42; 4; 27 | 748 |

## What limits it

The slower nodes are full, although they show idle time. Eight minutes into run 3, the hosts measured 97% to 100% of a core for the five busiest guests. A host's
work for a guest seems to count against that guest's core, since steal rose to between 8% and 12% wherever idle time fell to about a tenth.

| Part of a node's core in run 3 | Share |
|---|---|
| The loop | 40% to 46%, or 190 to 220 µs an order |
| Merges and checkpoints | 3% to 4% |
| The collector and the compiler | About 1.5% |
| The tunnel between guests, and the kernel's threads | 25% to 29% |
| Stolen | 1% to 9% |
| Idle | 13% to 30% |

In run 1 a node sent about 14 MB a second through that tunnel: 6.9 of answers to the load, 2.4 to each follower and 1.2 to each provider. A profile of a full node in run 2
gave the engine 13% of the process, the rules 11%, rows in memory 10%, JSON 9%, HTTP/2 8%, the log 6% and stored orders 6%. The compiler had 15%, much of it
probably because the profiler had just been attached. A stall of half a second on such a node leads to `overloaded`, and `Retry-After` turns that into accepts of 3 to 10 s.

The machines of the load and the simulators were 65% to 89% idle in run 3, and the load's own lag had a p99 of 7 ms, or 10 in the worst minute.

## Not measured on fleets A and B

Fleet B had no control, and time allowed its sale only 15 minutes. No smaller fleet was tried, since twelve nodes do not hold the limits. No node was lost in
any run. The two fleets, with their load and simulators, took 93 core-hours.

## Fleet C, with polling

A third fleet of twelve ran b29a8fe, which [polls busy sockets](polling.md) and waits out three seconds of overload. No command was run on the nodes during the sale.

| Run | Orders a second | Offered | Undecided | Tries told `overloaded` | Accept | Read | List | Settling overhead |
|---|---|---|---|---|---|---|---|---|
| 7. Earlier sale, cold | 4,000, 9,000 from 20 s, 15,000 from 60 s, 25,000 from 100 s to 150 s | 2,290,000 | 4,758 | 52,200 | 26; 2,933; 5,112 | 26; 848; 1,163 | 26; 840; 1,147 | 98; 2,785; 3,719 |
| 8. **Sale** | 3,000 for a minute, 25,000 for 20 minutes | 30,180,000 | 4 | 41,196 | 26; 201; 1,385 | 27; 204; 586 | 27; 204; 586 | 101; 631; 2,409 |

`verify` passed for both together. The sale had no election, and the median second's accept p99 was 77 to 223 ms, by minute. There was no control.

![Run 8, second by second](sale-0.2.0.svg)

| Node | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Process, % | 40 | 45 | 52 | 44 | 52 | 39 | 37 | 47 | 48 | 43 | 48 | 41 |
| Stolen, % | 1 | 2 | 7 | 1 | 9 | 1 | 2 | 6 | 5 | 0 | 5 | 1 |
| Idle or waiting for the disk, % | 39 | 29 | 13 | 31 | 10 | 40 | 41 | 19 | 19 | 35 | 19 | 37 |
| Peak MiB | 751 | 759 | 768 | 759 | 797 | 768 | 783 | 794 | 783 | 764 | 801 | 788 |

I expected the 12% that polling saves on one machine to show in the tail. It did not: the p99 is that of fleet A, and the worst minute is worse. The nodes average 45% where fleet A's
averaged 48%, but the tail belongs to the two slowest guests, which were as full as before. Five others had a third of a core idle. Moving leaderships off slow nodes would use that, and is not built.

## Thirty-six nodes

To look for a fleet that holds, 24 more guests joined those of fleet C as a new cluster, on 6028bba. **I forgot to raise the number of shards**, so 24 shards lay on 36 nodes, and a third of the
nodes led none. The processes used from 6% to 43% of their cores, with 20% to 85% idle and at most 570 MiB. A fleet with 72 shards would have been the fair test.

| Run | Orders a second | Offered, and all settled | Failed tries | Accept | Read | List | Settling overhead |
|---|---|---|---|---|---|---|---|
| 9. Earlier sale, cold | 6,000 for 20 s, 25,000 for 80 s | 2,120,000 | 0 | 21; 149; 163 | 22; 151; 163 | 22; 152; 164 | 88; 510; 574 |
| 10. **Sale** | 3,000 for a minute, 25,000 for 20 minutes | 30,180,000 | 0 | 19; 57; 73 | 20; 59; 75 | 20; 60; 76 | 83; 177; 228 |
| 11. A node is killed at 44 s | 25,000 for 70 s | 1,750,000 | 0 | 19; 60; 61 | 20; 63; 64 | 21; 66; 67 | 87; 179; 180 |

`verify` passed for the three together. Accepts and reads missed their limit, and the rest held. The median second's accept p99 was 44 to 61 ms, by minute. The killed node led no shard, so run 11 shows only the loss of a follower.

Three times the nodes took the worst minute from 1,385 to 73 ms, but not under 50. [On one quiet machine](runs-on-slots.md#with-polling-and-fully-warm) the p99 is already 35 ms at a rate that leaves most of a core idle,
where release 0.1.0 has 26. So the long ticks and the polling, which save CPU, use up most of the limit before any guest is slow. Ticks that shorten when a node has CPU to spare are the next thing to try.
