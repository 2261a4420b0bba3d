# The speed of release 0.7.0

**Crowds no longer make a cluster collapse, and an order costs 0.80 to 0.85 of the CPU. The highest rate did not rise, and drains are slower.**

## The method

Commit c251fe7ed and release 0.6.0 (d937b8fe) ran side by side on a quiet AMD EPYC guest with 32 cores, both after `larkspur train` and both under the new load. They swapped cores between three rounds. A round was:

```sh
experiments/speed-of-0.7.0/round crowds OLD/larkspur 410    # bench/spikes/run, four sales at a time
experiments/speed-of-0.7.0/round sales OLD/larkspur 410     # bench/cost beside bench/spikes/drain, for both builds
```

Four clusters always shared the machine, and their nodes shared one disk. The histories and the simulators' data were in memory. [The output](../experiments/speed-of-0.7.0/README.md) has every run, where `N` is the new build, `O` the old and `V` a passed `verify`. The script describes the columns.
[The manual](../docs/performance.md#cpu-and-the-highest-rate) has the new build's tables.

`verify` passed in 15 runs of the new build and failed in none: all twelve crowds, and the third run each of `overload`, the climb and the drain on whole cores.
In the other two runs of each of those three, the round's time ended before it had a verdict. It was not run after the crowded drains, or on the old build.

## The targets

| Against release 0.6.0 | Target | The three runs | Result |
|---|---|---|---|
| Crowds: orders in doubt | Under 0.1% | None in 15 runs. The old build left 10% to 73% in the four crowds, and none in `overload` | Met |
| Crowds: new leaders | No election | None in 14 runs, and two in one of `replays`. The old build had up to 25 | Met in 14. The count does not tell a hand-over from an election |
| Crowds: the fewest answers in 5 s, against a small crowd's mean | 80% | Reads 37% to 47%, lists 54% to 55%, passes 50% to 64%, replays 78% to 88% | **Missed**, but for two runs of replays |
| Crowds: calm | 3 s | 1 to 2 s in nine runs, and 7 to 8 s in three. Not within 10 s after `overload` | **Missed** in six of 15 |
| The highest rate within the limits | 20,000 | Neither build held 12,500 | **Missed** |
| CPU an order at 6,250 | 0.8 | 0.80, 0.83, 0.85 | **Missed** narrowly |
| CPU of an outage and its drain | 0.85 | 0.84, 0.86, 0.89 | **Missed** in two runs |
| The time to drain half on crowded cores | 0.85 | Over 70 s, against 55, 54 and 53 | **Missed**, at over 1.27 |
| Orders refused in an outage or drain | None | None, in either build | Met |

## What stands in the way

**Crowds.** Ten of the twelve crowds were larger than the target's four times the capacity: reads sent 4.8 to 6.2 times what a small crowd got answered, lists 2.6 to 4.0, replays 4.5 to 5.1 and passes 4.4 to 4.6. Even the lists missed, since [a refusal is not cheap enough](request-queue.md#what-is-left).
The old build's worst 5 s had 0%, 19% and 8% for reads, 0%, 30% and 141% for lists, 35%, 154% and 151% for passes, and about 120% for replays. Wherever it answered more than the new build, its sale starved.
The new build answered a small crowd at 0.75 to 0.98 of the old one's rate. A crowd of reads also delays the shoppers' own reads by 14 s, and by 10 to 11 s in the 3 s after it. Calm counts only accepts.

**The highest rate.** At 12,500 both builds cost the same, so the gain at 6,250 is probably that of the longer tick, which a full node had already. In runs 2 and 3 both missed narrowly, with settling p99s of 254 to 270 ms and over a quarter of their cores idle. In run 1 both stalled, for a cause that was not traced.
Release 0.6.0 [had held that rate](choosing-the-tick.md#where-the-time-goes) in shorter steps. Here two drains shared the machine and its disk, so the comparison is better than the absolute figures. [The obstacles](choosing-the-tick.md#what-stands-in-the-way-of-20000-a-second) remain.

**Drains.** [The new pace](what-a-sale-leaves.md) trades the drain's time for the sale's latency. On crowded cores it left 11% to 12% idle where the old one left 4% to 5%, and its accepts still missed their limit.
A settled order cost 251, 250 and 251 µs there, against 246, 242 and 254, but the new build ended with more orders that it had paid for and not settled. It also had 17, 15 and 17 starts of a lead, against 14, 12 and 12.

## What was not measured

- TLS, a backup and an archive. [An earlier try](price-of-production.md) has the parts.
- A cold week, which [an earlier commit](reads-together.md) had.
- Any rate between 6,250 and 12,500, and 20,000 itself.
- The end of a crowded drain, and an outage of 90 s. These lasted 40 s, to fit the time.
- Crowds of 1.5 to 2.5 times the capacity, and the scenarios `reads-h1`, `cold`, `sick`, `hot`, `polls` and `nginx`.

The load may be 10 ms late at its p99. It was later in every `overload` (16 to 24 ms), in the new build's first `reads` (16), in five of the old build's crowds (11 to 35), at 12,500 in run 1, and in all steps above that rate but one. Those runs are only an indication.

## What the later bug fixes cost

Commit 5ad610dd4 and release 0.6.0 ran in turn on a quiet machine, three times each, with `bench/cost --rate 6250` and a window of 25 s after 52 s of warm-up. Each build had its own load. **The result is inconclusive,** since a mistake in our summary lost six of the twelve results.

| | µs an order | Accept p99, ms | Settling p99, ms |
|---|---|---|---|
| 0.6.0 | 196, 196, 201 | 22, 21, 22 | 123, 118, 124 |
| 5ad610dd4 | Lost, 178, 164 | 40, 39 | 181, 177 |
| 5ad610dd4 with TLS, a backup and an archive | Lost, 203, lost | 40 | 178 |

The two ratios are 0.91 and 0.82, where c251fe7ed had 0.80 to 0.85. `verify` passed in all six plain runs. All three results of 0.6.0 with TLS were lost, so that row's target is still unmeasured. The new build's figure there also puts most of its archiving off.
