# A load that doesn't measure itself

Latency counts from when a request was due, so any lateness of the load lands in the cluster's figures. The load therefore
reports its own lateness, `send_lag`, and that showed the problems below.

All runs were `flash` against a stand-in that answers at once from six threads, on a 32-core machine that other work was
also using. Each was run once, and the load average moved between them, so only the large differences mean anything.

| Load | Orders/s | Length | `send_lag` p99 | Accept p99 | Load average after |
|---|---|---|---|---|---|
| Cold, G1 (the stand-in was cold too) | 25,000 | 30 s | 901 ms | 1,000 ms | about 20 |
| Cold, G1 | 2,000 | 5 s | 365 ms | 461 ms | 20 |
| Rehearsed, G1 | 2,000 | 5 s | 28 ms | 81 ms in the first second, then 15 | about 18 |
| Rehearsed, G1 | 25,000 | 30 s | 18 ms | 32 ms | 13 |
| Rehearsed, ZGC | 2,000 | 5 s | 19 ms | 51 ms | about 14 |
| Rehearsed, ZGC | 25,000 | 30 s | 14,549 ms | 14,549 ms | 14 |
| Rehearsed, G1 with the launcher's 15 ms goal | 25,000 | 60 s | 122 ms | 189 ms | 35 |

**Warming up.** A cold JVM alone broke the 50 ms limit by a factor of nine in a short run. Leaving the first seconds out of
the figures would also hide a cold cluster, and warming up against the cluster would place orders that nobody asked for. So
the load rehearses against a stand-in in its own process, for at most 4 s.

**The collector.** At 25,000 orders/s G1 paused for 20 to 30 ms every second or two, and those seconds had an accept p99
near 27 ms against 9 ms in the others. ZGC looked like the answer, and was a wrong guess: at that rate it spent 168 s in the
kernel against G1's 22 s, and the load fell 15 s behind. The cause was not traced. G1 stays, and a waiting shopper no longer
keeps its basket; that change was not measured on its own.

**Knowing what settled.** Holding every open order until the end would take gigabytes for 30 million orders on `plain`, which
has no reads, and the cluster's own counters would be the cluster grading itself. The history is already split by customer
for `verify`, so the load reads it back a partition at a time and asks about each order not yet seen final. After 1.5 million
orders that took about 26 s, the sample of the ledgers included.
