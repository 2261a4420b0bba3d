# Where the CPU goes, and how far local changes reach

## The problem

An order of the sale cost release 0.3.0 between 173 and 208 µs, against 70 to 87 in [the prototype](floor.md). Before rebuilding anything we wanted to know whether local changes could close that gap.
[The experiment](../experiments/cpu/REPORT.md) counts what an order does, and has every run and patch.

## What it found

The loop's time fits 106 µs an order plus 1.6 ms for each node's tick. The profile is flat: apart from system calls, no method has more than 4 µs of its own.
An order is 16.5 transactions, ten keyed writes on each replica and 40 KB of garbage, and its basket is parsed and written about seven times. Reads take 39 µs of it.

## The options

| Change, by itself | CPU, over four runs | Verdict |
|---|---|---|
| The JVM's own inlining limits | −4% to −12% | A gain, for more time in the compiler |
| Serve each kind of input as a batch | −3% to −7% | A gain in every run |
| A kept clock, and fewer looks at the disk | −9% to +1% | Likely, not shown |
| Runs of zeros in slots' records | −7% to +3% | 12% fewer bytes logged |
| A leader sends before its own sync | −4% to +4% | 12% to 15% fewer syncs |
| All five | −14% to −18% | |

Local changes were estimated to end near 125 µs, and a new path for accepts, reads and verdicts at 80 to 95. So that path is rebuilt, and the experiment's last table is its budget.

## What failed

- Half as many Raft entries, the parallel collector, no loop unrolling and an earlier optimizing compiler gained nothing.
- Ticks of 18 ms saved 6%, and added 5 ms to the median.
- We expected cheaper orders to raise the rate that holds the limits. They did not, because [stalls](where-the-latency-goes.md) set that rate.
