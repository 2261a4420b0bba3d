# Rehearsing the sale on three machines

## The question

On pinned cores of one machine, three nodes hold the sale's limits through a step from 750 to 6,250 orders/s, which is the sale's load for each node.
Loopback has no cost for packets, no stolen time and no uneven processors. Do the syncs off the loop, the measure of load and the moves of leaders
still hold the limits where those exist, and where does a core go there? Only separate machines can say, and three are the fewest.

## The answer: not yet

Commit e3bd3863 ran `flash` through `bench/fleet` on three one-core AMD EPYC machines with six shards, at 750 orders/s for a minute and then at 6,250 for three.
Each simulator had three cores, and the load eight. This is one run, with no control. `verify` passed, and all 1,170,000 orders were decided.

The accept p99 was 1.2 s, and 3.2 s in the worst minute. The load's own p99 lag was 5 to 8 ms in each second, but up to 17 ms in the 12 s after the step.

| Percent of the core after the step | Process | Of that, compiler | Tunnel and kernel | Stolen | Idle |
|---|---|---|---|---|---|
| Node 0 | 33 | 7 | 18 | 35 | 15 |
| Node 1 | 52 | 4 | 22 | 6 | 18 |
| Node 2 | 55 | 4 | 20 | 6 | 18 |

- **A node that leads nothing looks well.** Node 0 gave groups away 15 times, since it kept taking them back. Each return cost seconds with a p99 of 0.2 to 2 s. A node now reads its stolen time,
  and rests longer after each failed try. That has only been simulated.
- **Shedding came before moving.** Nodes answered `overloaded` 16,877 times, and the waits that they asked for made the accepts of 3 s.
- **Two healthy nodes can't carry three nodes' load within the limits.** They had under a fifth of a core idle. The sale still needs cheaper orders, and fewer bytes.
- The compiler took 33% to 40% of each core in the first 10 s of real orders, in spite of the rehearsal.

Two starts were lost because copying the build took two to three minutes, and `--start-at` had passed. Copy first, and choose that time afterwards.

## Beside it, on one machine

Commit 066ad56d alternated with release 0.3.0 on a machine with 32 cores. Each used its own simulators and load, and every run passed `verify`. The slots' typed changes and the batch of verdicts came later.

```sh
bench/cost --node-cores 2,4,6 --load-cores 8-31 --warm 50 --window 15 --step 10 --climb 10000,12500,15000,17500,20000 --verify -- --warm-up 20s
```

The columns of rates have the accept p99 of the median second, in ms. A star marks a step that is void, since the load's own lag was over 10 ms.

| Build | CPU that the host withheld, s | µs an order at 6,250 | 6,250 | 10,000 | 12,500 | 15,000 | 17,500 | 20,000 |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 46 | 244 | 40 | 55 | 52 | 91 | 462* | 496* |
| 0.3.0 | 5 | 192 | 36 | 61 | 70 | 88 | 838* | |
| 0.3.0 | 135 | 178 | 36 | 774* | 1,616* | | | |
| New | 10 | 162 | 29 | 33 | 38 | 46 | 81 | 108* |
| New | 21 | 180 | 30 | 31 | 41 | 37 | 76 | 47 |
| New | 16 | 175 | 29 | 31 | 35 | 43 | 9,241* | 9,110* |

The stalls are shorter, but the CPU has hardly fallen: 0.91 by the medians, against a goal of 0.5. The last run collapsed at 17,500 and left about 8,400 orders unaccepted. That was not traced.

## A second question

Does a node whose host takes its time now stay without groups, and does the step shed nothing? One machine can't be made to steal time, so this needs the same three machines again.

Commit f4e77358 ran the same load once, on three new machines, with two cores for each simulator. `verify` passed, no try failed, and groups were handed over three times.
**The step shed nothing, but the limits were still missed.** No node lost more than 17% of its core in any 10 s, so the first half of the question stays open.

| ms | Median | p99 | Worst minute's p99 | Its limit |
|---|---|---|---|---|
| Accept | 22 | 112 | 375 | 50 |
| Read | 23 | 93 | 243 | 50 |
| List | 23 | 93 | 239 | 100 |
| Settling, less the providers' time | 113 | 453 | 750 | 250 |
| The load's own lag | 3 | 7 | 10 | |

A node's core went 38% to 45% to its process, 19% to the tunnel and the kernel and 2% to 4% to the host, and 30% to 36% was idle. Most seconds had an accept p99 of 35 to 46 ms.
The bad ones lay mostly 40 to 70 s after the step. There the compilers took up to 21% of a core, the hosts up to 17%, and a node that had taken a third group had nothing left. What the compilers were compiling was not traced.
