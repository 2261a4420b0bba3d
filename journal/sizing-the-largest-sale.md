# Sizing the largest sale

## The problem

None of [the first three runs at 100,000 orders a second](where-the-time-goes.md#whole-machines-in-three-zones) counted. The next has 110 million orders, a backup, an archive and old orders, on machines with 32 GiB of disk each, and can be played only once.

## What an order needs

Each figure is one run of `flash` on three shared cores.

| What | Measured | For 110 million |
|---|---|---|
| A replica's rows | 230 bytes, with half of them sealed. An old order has 160 | 800 MB on each of 96 nodes |
| The backup's log, in both copies | 850 bytes | 94 GB |
| The calls for that | Six for each segment. One of 200 KB cost SeaweedFS 15 ms, of which its gateway had 8, its volume server 4 and its filer 3 | 1,150 a second, on three cores |
| The simulators' files | 730 bytes for payment, and 770 for the warehouse | 165 GB |
| The load's history, and `verify`'s scratch files | 390 and 310 bytes | 77 GB |
| `verify` | 178 µs, in a run of 402,052 orders that includes its compiling | Five minutes on 72 cores |

I suspected that `verify` was quadratic in one customer's orders, since the hot accounts get 11,000 each. It is not: 55,000 orders with two such accounts took 16 s.

## Decisions

**The sale's own orders must stay out of the archive.** The first run archived them after two minutes. In a rehearsal of that, `verify` needed over two minutes for 95,487 orders and a core of SeaweedFS, since each customer's list reads the archive.
The whole sale would take hours. So `archive-after` now lets the first day of the old orders go before the sale, and the second in the peak, which is also what a real shop's archive does then.
For the same reason `verify --accepted-from` reads pages of 20. One of 100 ran through a customer's whole week and into the archive.

**Only about 50 million old orders fit.** A node whose share of the disk is half full archives every order after 10 s. Half of its 3,840 MiB must hold the log's 480, the sale's rows, and room for merges and snapshots.

**The store has a gateway and a disk on each of its machines but the first,** which keeps the names.

| Option | Why it was or wasn't taken |
|---|---|
| One gateway, with further disks | All bytes pass one machine four times, which is 340 MB a second |
| A gateway on each of the nodes' machines | It would take their cores |
| A stand-in for S3, written for the purpose | It would prove less than a real store |
| **One name that each machine resolves to another gateway** | Chosen. The endpoint stays one setting, and the JVM's hosts file needs no rights |

**The backup and the archive are turned on after the old orders are in place.** Otherwise the first bases would lack them.

**A part of the load has 75 s to prepare,** where it had 30. A rehearsal then showed that it ends at once if the cluster is not yet up, so it is now started again until its time has come.

I did not find why a warehouse simulator that had fallen behind never recovered. The sale has 24 regions, as did the run in which that didn't happen.

## Rehearsals

Each machine was a network namespace, and all shared three cores, so they show nothing about speed. `verify` passed after each, and no order was undecided.

| Sale | Machines | Orders | Fault |
|---|---|---|---|
| `zone`, with 630,000 old orders and a store of three machines | 6 of 2 nodes | 18,332 | One zone's links were cut for 120 s |
| `brief` | 3 | About 6,000 | One node was killed for 5 s |
| `outage` | 3 | About 6,000 | Payment was down for 4.5 s |
