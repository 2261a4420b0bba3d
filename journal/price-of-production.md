# What TLS, a backup and an archive cost

## The problem

With all three, and `archive-after=30s`, an order was said to cost half as much again, with twice the garbage.

## The parts

`experiments/production-set-up/side-by-side OLD WORK whole` played release 0.6.0 on a quiet AMD EPYC guest, with three one-core nodes at 5,000 orders a second. `verify` passed in each of these six.

| Run | µs an order: plain, and with TLS and a backup | KiB of garbage | The median pause, ms |
|---|---|---|---|
| 1, in which the host withheld CPU | 292, 341 (1.17) | 48, 55 | 13, 16 |
| 2 | 225, 260 (1.15) | 48, 49 | 9, 13 |
| 3 | 210, 240 (1.14) | 44, 49 | 8, 12 |

**The two clusters with an archive, old and new, left no figures.** Both outlasted the time that I had given each run. I suspect `verify`, which reads every order back from the archive, but did not trace it. So the target of 0.8 was not measured on a quiet machine, and nor was TLS by itself.

One profile of a lone node with all three, at 1,200 a second on a busy guest, had these shares without the compilers:

| Part | Share |
|---|---|
| The sweep on the loop: gathering, and releasing | 4.8% and 3.3% |
| Writing the archive's files, and lists that read them | 2.2% and 1.1% |
| The backup's threads, about half of it in the file system | 4.2% |
| TLS, without links between nodes | 3.9% |

So the archive is the largest part. In a profile of allocation, on three overloaded nodes, lists that read the archive made about a fifth of the garbage and the backup's copies a twentieth.
I changed nothing in TLS or the backup, since no single item there had over 2%. A list still decodes a whole block of the archive for one order.

## The sweep reads each block once

Releasing an order looks its row up again, and that read, checked and unpacked a whole block for each of its twenty orders. It was a tenth of a sweep's CPU.

| Option | Verdict |
|---|---|
| Release without reading the row | That read shows that the order has not changed, in the only place that deletes one. Not built |
| Every `Block` keeps its rows | Built first, and then only for sealed rows. Each time a test of damage failed, since a read no longer met a file that had been damaged since the last |
| **Look-ups of sealed rows keep their block within one transaction** | Chosen |

The same runs had `bench/aged/run measure D archive` on 50 million orders, with the old build and the new side by side. The new one had other changes of that day too.

| Run | µs an archived order: old, new | Of which the loop | Orders a second |
|---|---|---|---|
| 1 | 58, 50 | 31, 21 | 12,070, 14,035 |
| 2 | 39, 28 | 21, 13 | 16,240, 20,971 |
| 3 | 40, 31 | 22, 14 | 15,758, 20,143 |

## The sweep waits for a sale

It gave way only to a loop that was over 68% busy. A sale leaves a loop less busy than that, so by the code a daily sweep that met one took the core up to that share.

| Option | Verdict |
|---|---|
| A lower share of the loop | A sweep raises that share by itself, and a slow machine reaches it at the normal load. Not built |
| Slow a batch down | Its copies would lie in the heap for minutes, and the search for a recovered shard's lost orders would wait behind it. Not built |
| **Begin no batch while the led shards take over 1,000 orders a second** | Chosen |

A sweep waits for its period and five minutes, and for two hours at most. Calm gives that time back second for second, so sweeps get at least half of any long stretch, and a node whose usual load is that high soon stops waiting. A filling disk ends the wait. The sweep for erased data never waits.

**This puts work off, and saves none.** `bench/cost` with `archive-after=30s` now archives nothing in its window, so it shows the price of TLS and a backup alone. A run that is to meet an archive under load must last six minutes, or stay under that rate.
The orders of a sale stay on the nodes for up to two hours longer.
