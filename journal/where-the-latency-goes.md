# Where the latency goes

## The problem

Release 0.3.0 lost the limit of 50 ms at about 10,000 orders a second on three cores, with half of their CPU idle. Even at 1,500 a second the p99 was 34 ms.
The release before had cut the CPU of an order, and the p99 had got worse. So we traced one customer in eight through the load and the nodes, and joined that with the
scheduler's switches and the collector's log. [The experiment](../experiments/waits/REPORT.md) has the method, every run and the patches.

## What it found

**At rest, the p99 belongs to forwarded requests.** Direct ones had 19 ms. A forwarded one waited for a tick to be read, for the leader's tick, and for a third to be answered.

**Under load, it belongs to stalls.** Of the requests over 50 ms at 12,500 a second, 29% met a young collection, 27% a sync that blocked the loop, 23% a checkpoint and 9% the compiler.
Each stall was then made longer: the next tick read the whole backlog at once, and commits waited behind it. Slow requests spent 7 ms in pauses, and 37 behind running loops.

## The options

Figures are accepts' p99s in ms, less the moments when the one disk of all nodes stalled. Variants took turns within one warm cluster.

| Change, by itself | Before | After | Price |
|---|---|---|---|
| Background threads at a lower priority, 12,500/s | 97 to 174 | 62 to 76 | Linux only |
| Answer a forwarded request at once, 6,250/s | 36 to 42 | 32 to 35 | None seen |
| Read sockets as packets come, 6,250/s | 36 to 42 | 31 to 34 | 5% more CPU |
| Sync off the loop, with a stall of 100 ms on each disk every 5 s | 103 to 121 | 29 to 37 | 2% to 10% more CPU |
| A young generation of 900 MiB, 10,000/s | 65 | 56 | 1 GB more memory |
| Ticks of 4 ms, 6,250/s | 36 to 42 | 20 to 24 | 42% more CPU, and twice the packets |

All but the last were taken up. Together the prototypes held the limit for a minute at 6,250 a second, but not at 12,500, and cost up to 19% more CPU.

## What failed

- `SCHED_IDLE` for background threads. Beside a busy process the loop stood still for 1.8 s, probably on a lock that a starved thread held.
- ZGC, Shenandoah and a young generation of 32 MiB gave 220, 135 and 177 ms where G1 gave 62 to 65.
- No ticks at all cost 64% more CPU, for no better p99 than ticks of 4 ms.
- [On separate machines](../experiments/waits/fleet/README.md) no variant held the limit throughout. A host took 20% to 40% of one node's core for 75 s, and the p99 was that node's.
