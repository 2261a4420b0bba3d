# Running the outages

The gate had only met a model. These are its first runs against the real pipeline, in the simulation and on real processes.
[The last section](#the-runs-of-release-010) has the figures that stand, and describes the crowded machine.

## Back-off alone

`fragile-return` at 1,000 orders/s on three nodes, with [the gate patched out](../experiments/gate/README.md). The run with the
gate is in the results; it made 643 calls in the outage.

| Calls in the outage | Busiest 3 s after it | Collapses in 180 s | Capacity used | Backlog when the sale ended |
|---|---|---|---|---|
| 543,308, six for each order | 4.6 times the capacity | 9 | 13% | 213,000 and rising |

`verify` failed P21 and nothing else. The model had predicted 14%.

## The backlog stampeded the pipeline itself

The gate protects the provider. The first run, whose provider had no limit, showed that nothing protected the node: the backlog
left as fast as it could, the answers saturated the loop, and shoppers were told `overloaded`.

`CatchUp` now paces a store's queues by how late the loop's timers run. Side by side, three nodes each, 3,000 orders/s and 30 s of
refusals:

| | `overloaded` answers | Orders never decided | Accept p99 in the drain (worst second) | Drain |
|---|---|---|---|---|
| Unpaced | 48,628 | 111 | 709 ms (8,454) | 56 s |
| Paced | 0 | 0 | 132 ms (553) | 75 s |

That first version always started at least as many calls as arrived, so that a queue could never grow on its account. **The
full-size refusing run showed that this was wrong.** Six nodes that had just carried 8,000 new orders a second settled only 5,500
old ones, probably because their rows were on disk, and the floor pushed them over: 310,552 `overloaded` answers, 3,618 orders never decided, and
an accept p99 of 7 s in the worst minute. A test run on the same cores made it worse. Now a loop that is over 15 ms late starts
fewer calls than arrive. The hanging run had that rule, but also two more nodes and half the sale, so it doesn't show that the
rule is enough. Only a unit test's model does.

The gains were set on that model, where a call's cost comes a second after it starts. With a sharp knee in the lateness, the
first ones oscillated and used half of the node. They were lowered, the model's idle lateness was raised from 0.5 ms to the
measured 1.5 ms, and the test asks for 60% of the node where its first draft asked for 75%.

### The pace never left its floor

At the peak, 28,000 orders waited for minutes after the rest had gone. Reads were blamed, and a floor was added for them. A trace
then showed a simpler cause. The law aimed at timers 5 ms late, but one core that only accepted 4,500 orders a second was 3 to 6 ms
late, and 8 to 11 ms in the drain. So the extra stayed at its floor of 250 a second throughout, divided among all of the node's stores
whether they had a backlog or not. A node with a double share at the peak needed 375 s at that pace, which fits the tail.

There is now one rate and one target, 15 ms. On one core, with 4,000 orders a second and 20 s of refusals, the extra rose from 1,000 to
2,400 a second within 45 s, at 60% to 80% of the core and with an accept p99 of 40 to 61 ms. That is one run, and the peak was not run again.

| Slope of the rate's logarithm, in the unit test's model | Worst lateness in its four cases |
|---|---|
| 0.1 ln(target / lateness) | Over 50 ms or under 60% used, in all four |
| 0.04 (target / lateness - 1) | 1,500 ms in one |
| **0.025 of that**, which is linear in the loop's idle share | 33 ms, with 90% of the node used |

The slow settling of a fresh cluster's first 15 s was also blamed on this pace. In the trace the loop was then 50 to 160 ms late, with the
compiler on its core, and the credit ran out in one sample of 29. A queue of up to a second's calls now goes at once all the same.

## A slow provider was taken for a dead one

In the simulation, a few orders waited 1.2 s just after payment *stopped* being slow. The first guesses, a false silence and the
new pacing, were wrong. A trace showed that `capture` had been silent for nearly all of the slow period, although every call
was answered. With 2.5 s on each answer, 16 more probes were overdue before one came back, so no answer could end the silence.
The model had missed it because it stretched latencies, which leaves some quick answers, where the simulator adds a delay.

With a delay in the model, the longest wait from 25 to 35 s after it began, over five seeds:

| | Before | Once an answered probe ends the silence |
|---|---|---|
| 3 nodes, 3,000/s | 17.8 s in one seed | 66 ms |
| 12 nodes, 25,000/s | 25 to 32 s in three seeds | 123 ms |
| 12 nodes, 3,000/s, slow on returning from an outage | 48 to 53 s in all five | 85 ms |

## One node took everything

At 40 orders/s and a capacity of 120, one simulated run used 23% of the spare capacity for 10 s. In the model, one node had 140
calls a second and the others 1 to 5, and when its backlog ended they needed 5 s to climb. A node that slow often has a second
without a 429, and its rate then only crept. It now keeps gaining as the others do.

| Worst 10 s of a drain, 100 seeds | Lowest use of the capacity |
|---|---|
| Before | 69% |
| Random gaps between calls, in case the cause was their phase | 69% to 70% |
| **Gaining also in a second without a 429** | 81% |
| Both | 70%, though fewer seeds dipped |

At 300 orders/s the chosen law never dipped below 97%. The dips at low rates remain, so the test judges the whole drain, as the
goal does, and not each 10 s as its first draft did.

## Two doubts about the gate's tests

- **The check 2 s after a return** had been widened from `authorize` to any operation. The test was right and the gate has since been
  mended: the first form held in each of 180 runs, and is back.
- **The flapping test** fails with seed 2, and in 1 of 300 runs. Two probes were sent in the 2 s that the provider was up, and they
  drew latencies of over 2 s and of 1 s, each about one in a hundred. No gate can open before an answer, and more probes would cost
  calls in every outage. So the test claims always what is only nearly always so. Neither was changed.

## A second look at the eased tests

| Test | Eased | Against the promise |
|---|---|---|
| `CatchUpTest`: the node's share | 75% to 60% | No promise names a share of the node. The law aims at timers 5 ms late, which the model reaches at 70%, so 75% could never pass. The promise that applies, no `overloaded` answers, is the 50 ms that it still asserts |
| `OutagesTest`: spare capacity used | Each 10 s to the whole drain | The promise is about the drain, and this run has 13 orders a second for each node. `CapacityTest` asks 90% of every 3 s, for three kinds of limiter, so the stricter reading is tested too, though only in the model |
| `OutagesTest`: calls in the outage | 200 to 300 orders/s | The promise is 1% at 25,000/s, which is 2,083/s for each of 12 gates. One gate at 300/s is seven times stricter, and `OutageTest` runs the promised size |

None was made stricter.

**The flapping test is at fault, not the gate.** Over 500 seeds it failed in 4, all with returns of 2 s, in which a node sends two or
three probes. In the same 500 seeds with every answer taking 400 ms it never failed, and the longest wait in those 2 s cases was
3.3 s against the limit of 4. So the gate probes in time and opens on the first answer, and what fails is the draw: 9% of
authorizations take over 1 s, not the 1% guessed above. More probes would make it rarer and never impossible, at a cost in every
outage. The test now also runs with a steady latency, and its old cases are unchanged.

## The large runs, crowded and then quiet

The first two runs with 2.25 million waiting shared the machine with other work, at load averages of 35 to 70, and came before the
drain was paced as it is now. The same workloads on nine nodes and 18 quiet cores met the goals, and are in the docs. Nodes, code
and machine all changed, so the runs don't show which mattered.

| | Refusing, 6 nodes | Hanging, 8 nodes |
|---|---|---|
| Calls in the outage | 0.17% | 0.26% |
| Most memory on a node | 1.78 GiB | 1.07 GiB |
| Accept p99 in the median second: healthy; in the outage | 130 ms; 78 ms | 196 ms; 52 ms |
| Use of the capacity | 66%, and new orders were told `overloaded` | 90% of the spare; 89% while the sale lasted |

`fragile-return 1000 300s` on three crowded nodes drained 90,000 orders in 178 s with no collapse, using 94% of the spare capacity.

## Left open

- The simulated outage first ran at 200 orders/s, and made 183 calls where 1% is 180. About 80 are probes, whatever the rate, so it
  now runs at 300. The 1% can't be kept by a node that takes under about 200 orders/s.
- In both crowded runs shard 0 finished last, alone, and left the provider idle. The likely cause is the measuring: after the offer,
  `load` polls the first partition's orders, which are all in shard 0, and the node puts those reads first. A sale that outlasts
  the drain would avoid that.
- About every 30 s of the large drain, CPU rose on all nodes together and accepts took 300 to 800 ms. That is the period of
  checkpoints, which all nodes began at the same moment. It was not profiled.
- For 15 s of the refusing run's drain, almost nothing settled though the nodes were idle. The cause was not found.
- In the partial run, orders accepted over 10 s after any fault had a settling p99 of 5 s. Those that don't need the warehouse had
  105 ms, so these are probably the last 7 s of its backlog.

## The runs of release 0.1.0

All runs used real processes on loopback, on a virtual AMD EPYC with 32 cores. The two with 2.25 million waiting had nine nodes and
18 cores to themselves. **During the others, other work kept the machine full**, so trust their counts more than their latencies.
Each figure is from one run, and `verify` passed after each.

```sh
bench/outages/run.py /tmp/run WORKLOAD RATE DURATION --nodes N
```

The script starts a cluster, warms it up, samples every second, prints each phase and runs `verify`. "Accept p99" is the
median of each second's p99, with the worst second in brackets. CPU is the busiest node's whole process. In the two runs with
2.25 million waiting, the load was stopped by SIGTERM once the backlog was gone, which leaves reading the orders back to `verify`.

### Payment down, with 2.25 million waiting

On this machine the outage lasted 282 s at 8,000 orders/s. [journal/sale-runs.md](sale-runs.md#trouble-at-the-peak) has 90 s at 25,000, on 24 machines.

| | Refusing | Hanging | Goal |
|---|---|---|---|
| Workload in `bench/outages`, for 440 s | `backlog-refusing.json` | `backlog-hanging.json` | |
| Orders verified, with the warm-up's | 3,686,400 | 3,294,400 | |
| Refused or stuck | 0 | 0 | 0 |
| Calls in the outage | 5,054, or 0.22% | 5,922, or 0.26% | Under 1% |
| A node's resident memory: in the outage; at most | 0.87 GiB; 1.09 GiB | 0.89 GiB; 0.99 GiB | Under 3 GiB |
| A node's cores: healthy; in the outage | 0.73; 0.45 | 0.73; 0.47 | No higher |
| Accept p99, healthy | 33 ms (82) | 34 ms (137) | |
| Accept p99 in the outage | 20 ms (94) | 19 ms (75) | 50 ms |
| Seconds of the outage with a p99 over 50 ms | 4 | 2 | |

Most of those calls are made before the outage is noticed. In one of 90 s their share would be at most 0.7% and 0.8%.

### A fragile return

Payment comes back with a capacity that the pipeline is not told, and collapses if offered 1.5 times that for 3 s. Use is
counted from 10 s after the return until the backlog is gone. Spare capacity is what the sale's own 1.92 calls an order leave.

| | The refusing run | The hanging run | Goal |
|---|---|---|---|
| The sale, for 98 s after the return | 8,000/s | 4,000/s | |
| Capacity | 19,000 calls/s | 13,000 calls/s | |
| Collapses | 0 | 0 | 0 |
| Offered in the busiest 3 s | 1.19 times the capacity | 1.20 times | |
| Spare capacity used: while the sale lasted; in all | 100%; 92% | 100%; 95% | 90% |
| Backlog gone after | 328 s | 409 s | |
| Accept p99 meanwhile | **52 ms** (270) | 31 ms (106) | |

The worst 10 s of the two drains used only 35% and 24% of the capacity. A drain needs nodes with room to spare: six nodes that
the refusing run's sale nearly filled used two thirds of it.

### Partial trouble

`partial-trouble 3000 300s` on 6 nodes and 12 cores. All 900,000 orders were accepted and settled, and no second's accept p99
passed 176 ms. The table is the p99 of settling, from `accepted_at` and less the providers' time, over a sample of one order in 30.
The limit is 250 ms.

| Accepted while | Orders that it doesn't touch | Orders that it does |
|---|---|---|
| Payment refuses one order in twenty, for 24 s | 142 ms | 111 s |
| Payment ignores one order in twenty, for 21 s | 191 ms | 31 s |
| The warehouse refuses, for 30 s | 54 ms (declined orders) | 33 s |
| Payment takes 2 to 3 s longer, for 30 s | None | 1.9 s; the median is 84 ms |
| Payment flaps three times, every 6 s | None | 14 s |

A provider that turns slow looks silent at first, so calls are held until the first late answer. Orders that are placed after
an outage wait behind its backlog, which took 17 s to go after the warehouse's.

### In CI

`OutagesTest` plays the built-in workloads' timelines in the [simulation](../docs/testing.md#in-the-source-tree), at 40 to 300 orders/s. It asserts the
calls in an outage, the statuses, no collapse, the use of spare capacity, and both latency limits in simulated time.
