# Ready for a sale

## The problem

On twelve one-core machines the first 100 s of a sale were its worst. The compiler took 3% to 8% of the core, and writing zeros into new
segments of the log 5% to 6%, until there were 32 to recycle.

All figures below are from three pinned nodes on a shared, overloaded machine, one run each. Settings were compared on the nodes of one cluster at
the same time, and node 1 has about 5% more to do than the others.

## The log

| Option | Result |
|---|---|
| Write all segments when the log opens | Not built. Every test and every local cluster would write 1 GiB a node |
| Write them in the background once there is traffic | Not built. In a sale that starts cold it is the same work, in less time |
| Let files grow | A sync then costs five times as much: see [the experiments](../experiments/README.md) |
| **Write them in the warm-up, as spares** | Built |

Zeroing fell from 3% of a node's CPU to under 0.1%, in one profile each. It took 1 to 2 s of the warm-up, at a folder's first start only. It gets half of the
warm-up at most, and stops before the disk would count as filling. `up` gives its founders no warm-up, so their logs still grow under load, and so do those of
`bench/cost` unless it is given `-- --warm-up 20s`.

The first version failed on a new folder, since a real rename does not make the target's folder and the simulated disk has no folders. Its test had begun with a log that existed.

## The compiler

`flash` at 750 orders/s for 20 s, and then at 6,250. Shares are of the node's core.

| | Compiler before the step | 0 to 10 s | 10 to 20 s | 20 to 30 s | 30 to 100 s | The loop, at the end |
|---|---|---|---|---|---|---|
| **The rehearsal, and shallow inlining** | 16 s | 14% | 12% | 8% | 1% to 2% | 41% |
| No rehearsal (node 1) | 11 s | 31% | 17% | 5% | 1% to 3% | 44% |
| The rehearsal, the JVM's own inlining, and twice the young size | 23 s | 42% | 22% | 17% | 1% to 6% | 39% |

**The rehearsal stays, at 20 s.** The hope was that an engine on slots would warm as fast as the prototype, in 1 to 7 s. But a node still needs about 20 s of
the compiler in all, and without the rehearsal the part that is left takes twice as much of the step's first 10 s. With a warm-up of 12 s and the step 5 s later,
the compiler took 40% to 55% of those 10 s, and the accept p99 was mostly over a second, in three runs of three. No order was lost.

Shallow inlining stays too. The JVM's own limits cost 12 s more of compiling, for a loop that was within the difference between nodes.

## The young generation

Two runs. The pauses are the last 20 of each node, so for the larger sizes they reach back to the step.

| Size | The collector's share | Median pause, ms | Longest, ms |
|---|---|---|---|
| 96 MiB | 0.9% to 1.0% | 9.9, 9.2 | 19, 22 |
| **192 MiB** | 0.5% | 11.9, 11.0 | 23, 30 |
| 320 MiB | 0.3% to 0.4% | 11.8, 15.7 | 75, 110 |

192 MiB saves about 2 µs an order, and halves the number of pauses while each is a fifth longer.

## What remains

One run with all of this on all three nodes stepped from 750 to 6,250 orders/s and settled every order. In the first 14 s a second's accept p99 reached 516 ms, while
the compiler took 8% to 14% of each core. From 40 s on the compiler took 2%, and the p99 was 32 to 87 ms, typically 37. The load, which shared three cores with
the simulators, was itself 127 ms late at its p99, so the run doesn't say how much of the first spell was the nodes'.

## Slower checkpoints don't shorten the tail

On separate machines, busy nodes had a tenth to a fifth of a core idle, and a checkpoint takes a third while it runs. So we guessed that each one builds a queue, and
tried a tenth of a core for stores whose checkpoints are over 30 s apart. Four clusters ran `flash` at 6,250 a second side by side, two with the change, and another
process took about a third of each node's core.

| A checkpoint's share | Seconds of 91 with an accept p99 over 50 ms | The median second's p99, ms | The worst, ms |
|---|---|---|---|
| **A third** | 24, 28 | 38, 38 | 146, 221 |
| A tenth | 24, 22 | 39, 38 | 109, 148 |

That is within the difference between runs, so it was not kept. CPU by thread and second, in one more run, showed two other causes. These nodes had no rehearsal, so their first checkpoints
took paths that nothing had compiled, and the compiler then took up to a quarter of each core for 10 s. Most later spikes came in seconds with twice the usual wait for the disk.
