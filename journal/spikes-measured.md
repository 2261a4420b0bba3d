# What is measured of spikes and starts, and what is left

**Most targets are missed, and today's build has not been measured.** [The manual](../docs/performance.md#spikes-starts-and-faults) has the verdicts. The plan was three runs of each build in turn. The machine was free for four rounds in all, and the build changed between its two.

## The runs

Each round was `bench/spikes/run outage sick cold overload hot polls nginx` on 32 cores. The host kept the machine's cores waiting for 337 s in the first round, 172 s in the second, 1 s in the third and 8 s in the fourth.
Each cell has the orders accepted a second, those not placed, those in doubt, and the accept p99 of the median and the worst second in ms.

| Span | 0.5.0 | 8c38b8a9 | 0.5.0 | 87c5f7e3 |
|---|---|---|---|---|
| From idle to the peak | 6247, 0, 52, 381, 1475 | 6247, 0, 59, 75, 8782 | 6246, 0, 87, 34, 5112 | 5903, 5269, 1662, 653, 10748 |
| All killed | 1857, 0, 175737, 12124, 14942 | 3833, 96497, 171, 9962, 11338 | 4241, 0, 80376, 8782, 12386 | 2239, 137157, 23275, 10814, 15139 |
| 14,000 on half cores | 10325, 0, 73500, 12943, 18350 | 8134, 117318, 0, 9503, 10551 | 14000, 0, 0, 158, 3146 | 6258, 154848, 0, 9634, 12911 |
| 32,000 | 9667, 0, 334998, 12124, 14811 | 9424, 338639, 0, 9503, 9568 | 16902, 0, 226463, 10224, 12911 | 8327, 355098, 0, 9568, 9634 |
| Then 4,000 | 3583, 0, 4167, 9667, 11207 | 3668, 3322, 0, 9503, 9568 | 3675, 0, 3250, 166, 9372 | 3715, 2851, 0, 9503, 9634 |
| Frozen | 6250, 0, 0, 3834, 5046 | 6250, 0, 0, 1903, 3867 | 6250, 0, 0, 764, 1827 | 6250, 0, 0, 805, 1622 |
| Thawed | 6250, 0, 0, 2384, 3031 | 6250, 0, 0, 58, 190 | 6250, 0, 0, 36, 164 | 6250, 0, 0, 517, 3785 |
| Slow syncs | 6250, 0, 0, 1374, 2359 | 6250, 0, 0, 45, 197 | 6250, 0, 0, 44, 195 | 6250, 0, 0, 61, 209 |
| Killed | 6250, 0, 0, 268, 840 | 6250, 0, 0, 33, 200 | 6250, 0, 0, 34, 255 | 6250, 0, 0, 50, 187 |
| Rebuilt | 6250, 0, 0, 43, 1860 | 6250, 0, 0, 29, 1475 | 6250, 0, 0, 26, 1950 | 6250, 0, 0, 38, 2130 |
| Restarted | 6206, 0, 267, 166, 11076 | 6233, 0, 101, 99, 12321 | 6250, 0, 0, 44, 315 | 6232, 0, 109, 66, 13107 |
| Another killed 6 s later | 0, 0, 93750, 13304, 15073 | 0, 11, 93739, 16712, 18350 | 6250, 0, 0, 37, 762 | 215, 178, 60173, 16384, 18481 |
| Payment down | 6250, 0, 0, 31, 1704 | 6250, 0, 0, 27, 122 | 6250, 0, 0, 23, 223 | 6250, 0, 0, 26, 3080 |
| The drain | 6250, 0, 0, 67, 240 | 6250, 0, 0, 62, 188 | 6250, 0, 0, 35, 79 | 6250, 0, 0, 56, 123 |
| A hot shard and stolen CPU, the first 15 s | 6249, 0, 8, 248, 7012 | 4971, 19184, 0, 9568, 10027 | 6250, 0, 3, 3424, 5210 | 6187, 829, 117, 9503, 9896 |
| The next 10 s | 6250, 0, 1, 3310, 4489 | 5009, 12411, 0, 9667, 9830 | 6250, 0, 0, 3596, 5636 | 6047, 1754, 272, 9765, 11141 |
| At 10,000, the first 15 s | 9999, 0, 10, 4227, 7307 | 7920, 31194, 0, 9699, 9896 | 10000, 0, 0, 268, 3228 | 9964, 539, 0, 3916, 10420 |
| The next 10 s | 10000, 0, 0, 727, 6849 | 9581, 4189, 0, 9601, 10093 | 10000, 0, 0, 92, 248 | 10000, 0, 0, 684, 1057 |
| 30 reads an order, after 15 s | 1879, 0, 2038, 9601, 12059 | 2083, 0, 0, 51, 86 | 1937, 0, 1457, 9470, 10486 | 2083, 0, 0, 54, 166 |
| Behind nginx | 3000, 0, 0, 28, 34 | 3000, 0, 0, 28, 34 | 3000, 0, 0, 25, 1090 | 2998, 0, 20, 4137, 8061 |
| After its stall | 3000, 0, 0, 28, 414 | 3000, 0, 0, 25, 305 | 3000, 0, 0, 28, 807 | 3000, 0, 0, 283, 6390 |

An order counts under the second in which it was due, also if a later try placed it. Near the end of an overload the first figure is therefore above the nodes' rate.
The second kill stopped the cluster in three rounds. The first two never restarted that node, so `verify` could not run, and the scenario now does. In the last round the hot shard was split [far too often](leads-by-load.md#splitting-a-hot-shard).

## What was traced

- **Few orders settled in a cold sale's first seconds** because the simulators and the load were cold, and their cores full. The gate then rightly found the providers silent. With both on the first compiler alone, one node settled 1,949 of 2,100 orders in the sale's second second, where it had settled 645. A whole early round was void for this reason, and the scenarios now have a ramp.
- **Overload turned more away than 0.5.0 did.** One cause was [a brake that took a loop which never sleeps for one that lags](steady-admission.md#a-loop-that-never-sleeps-may-keep-up). That is mended, but its gain has no figure of its own, and the last round does not show one.
- **Lower thresholds for the compiler** spoiled the last round. Two new nodes shared one core at 900 orders a second, and the loop of the one with thresholds at a tenth took 29% to 35% of it, against 21% to 25%. In that round nodes stayed full for a minute.
- **After all nodes are killed,** the JVM takes 4 s, the wait for other nodes about 3, and the check of the lease about 3.
- **Full heaps on separate machines** came with a hung warehouse and a swamped store. One node whose warehouse hung for 100 s at 2,100 orders a second never kept over 107 MB after a collection, so suspect the store's buffers.

## Where to go on

1. Run three rounds of today's build in turn with 0.5.0. A round takes six minutes.
2. If overload still accepts less, try a brake that begins at 150 ms, and the optimizing compiler at its usual priority while a node sheds. A longer queue would also carry a hot shard through stolen CPU, at the price of slower reads.
3. Find out why a restarted node has not rejoined after 6 s, and why 50 to 90 orders end in doubt in both releases as a sale begins.
4. Let the wait for other nodes and the check of the lease overlap, if the model allows it.
5. K39, K40, K52, K53, K55 and the cut-off broker of K54 in [the open bugs](open-bugs.md) are as they were. K53 may have become safe to mend where a warehouse waits for the dispatch.
