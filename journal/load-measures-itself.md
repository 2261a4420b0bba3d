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
kernel against G1's 22 s, and the load fell 15 s behind. A waiting shopper no longer keeps its basket; that change was not
measured on its own.

The collectors were tried again later on two cores, against a stand-in on two others, at about 8,000 orders/s. Shoppers live for
4 s, so G1 copied them all, in pauses of 10 to 20 ms twice a second. One run each:

| Collector | Length | CPU an order | Accept p99 of a usual second | Of the run |
|---|---|---|---|---|
| G1, 15 ms goal | 90 s | 87 µs | 10 to 28 ms | 19 ms |
| G1, 48 MB young, promoted at once | 30 s | 107 µs | 8 to 12 ms | 12 ms |
| Generational Shenandoah, 2 GB touched first | 30 s | 125 µs | 4 to 8 ms | 19 ms |
| ZGC, 2 GB touched first | 30 s | 117 µs | 4 to 7 ms | 12 ms |
| ZGC, aiming at 768 MB | 30 s | 134 µs | 4 to 10 ms | 19 ms |
| ZGC, up to 3 GB, never given back | 150 s | 90 µs | 4 ms | 37 ms |

The 30 s runs still include compiling. The last run's 37 ms comes from five of its first nine seconds, while the compiler and
first use of the heap competed for the two cores, so a measured sale should start with a lower rate. The first trial of ZGC had
let it take 70% of the machine's memory. It probably never came back to a page, and its kernel time was page faults; that
was not traced. The launcher now uses the last row. A run of 630 s with it, at 12,500 orders/s on the same two cores, had a
p99 of 2.7 ms in its median second but 59 ms in its worst minute, which held the step up from 1,500: two cores are too few for that.

**Holding writes.** A fixed 4 ms between flushes spares a one-core node packets, but took up to half of a 5 ms median on an idle
cluster. The rate can't tell the two cases apart: 3,000 orders/s on three nodes and 25,000 on twelve are both some thousands of
requests a second on a connection. The time that accepts take can, so the load now sends in beats of a third of that, from 0.2
to 4 ms. At 3,000 orders/s against the stand-in, the median hold is 0.4 ms and the median accept 0.8 ms. Against real nodes that
took 23 ms, the hold had a median of 2.5 ms. The hold now shows in `send_lag`, where before it was hidden after the time of
sending. The price is that a lightly loaded node gets more packets, and so spends more CPU on each order.

**Knowing what settled.** The first version read its history back after the run, and asked about each order not yet seen final.
That took 26 s for 1.5 million orders against the stand-in, and ran at about 5,000 orders/s against real nodes. The options:

| Option | Why not |
|---|---|
| Take `settled` from the cluster's counters | The cluster would grade itself |
| Follow only a sample | `settled` would be an estimate |
| Poll every order until it is final | An outage would multiply the reads, and `plain` has none |

Instead the last of an order's three reads moved from a random moment within 4 s to 4 s exactly, when nearly all are final. That
changes the workload a little: more of its reads find a finished order. An order that is still open goes to a file, which is
read after the run. A read that finds its order open keeps its place in the window for 250 ms, so the reader trails a draining
backlog without pressing on it. `plain` still reads everything back, at 50,000 orders/s from one thread against the stand-in.
The ledgers' sample, 200 orders a second, is now looked up during the run.

**First use of memory, again.** On fresh two-core guests, ZGC walked through its 3 GiB before it came back to a page, and each first use
was a fault in the host. `send_lag` had a p99 of 72 to 640 ms, which had been counted against the nodes in every fleet run until then.
Touching 1 GiB at the start and aiming at 768 MB left 5.8 ms. That aim was a wrong guess at 33,000 orders/s a process: once slow answers had
raised the live heap past it, ZGC ran without a break on two cores, and the load fell up to a minute behind. A part now touches all of its 3 GiB at the start.

**A sale's customers, drawn once.** Each thread drew the customer of every order of the whole sale, to find its own. That was a sixth of a
core at 400,000 orders/s, for each of six threads. Giving each thread a random stream of its own would be free, but the parts would no
longer send what one load would. The threads of a process now share blocks of 128 draws.

## The runs of release 0.1.0

A `flash` order with its reads costs the load about 90 µs, so a full core offers about 11,000 a second. A `plain` order costs
27 µs. To judge a 50 ms limit, give it a core for every 4,000 `flash` orders/s, and start with a minute at a lower rate. Each
process also draws the customer of every order of the whole sale, once for all its threads.

These runs were against a stand-in for 12 nodes that answers at once, on a shared 32-core AMD EPYC that other work kept busy.
The load had two cores and the stand-in two others. The latencies are what the two add by themselves.

| Orders/s from this process | Length | Accept median | p99 of the median second | p99 of the worst minute |
|---|---|---|---|---|
| 3,000 | 24 s | 0.8 ms | 2.4 ms | 2.5 ms |
| 1,500, then 12,500 as `--part 1/2` | 630 s | 0.7 ms | 2.7 ms | 59 ms, around the step |

The second run sent 7.55 million orders and ended about 5 s after its last. It kept 220 to 350 MB of heap from start to end, in
a process of 3.1 GiB. Reading `plain`'s orders back went at 50,000 a second. Only the summing up needs memory that grows with
the run: `measures.bin` takes about 3 KB a second.
