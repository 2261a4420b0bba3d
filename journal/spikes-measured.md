# What is measured of spikes and starts, and what is left

**Ten of the 17 rows are missed.** [The manual](../docs/performance.md#spikes-starts-and-faults) has the verdicts.

## Three rounds in turn

Release 0.5.0 and commit caba8b5b took turns at `bench/spikes/run outage sick cold overload hot polls nginx` on 32 cores. The host kept the cores waiting for 5, 1 and 1 s in the rounds of 0.5.0, and for 1, 1 and 16 s in the others.
Each cell has the orders accepted a second, those not placed, those in doubt, and the accept p99 of the median and the worst second in ms.

| Span | 0.5.0 | 0.5.0 | 0.5.0 | caba8b5b | caba8b5b | caba8b5b |
|---|---|---|---|---|---|---|
| From idle to the peak | 6247, 0, 51, 53, 377 | 6247, 0, 58, 29, 87 | 6247, 0, 57, 28, 69 | 6248, 0, 49, 27, 7635 | 6247, 0, 51, 30, 7700 | 6246, 0, 85, 39, 12517 |
| All killed | 3239, 0, 120437, 9634, 13435 | 3944, 0, 92229, 8651, 11534 | 3965, 0, 91384, 9110, 12583 | 5282, 34376, 4335, 8749, 11207 | 5515, 25824, 3560, 6718, 10748 | 4797, 54454, 3685, 9962, 13828 |
| 14,000 on half cores | 11569, 0, 48622, 10977, 12517 | 13694, 0, 6124, 8241, 9503 | 13077, 0, 18455, 9372, 11338 | 12381, 32385, 0, 10027, 10551 | 12527, 29462, 0, 10027, 12845 | 9908, 81836, 0, 10093, 10748 |
| 32,000 | 15425, 0, 248623, 9962, 11207 | 17715, 0, 214276, 9634, 10158 | 17130, 0, 223044, 9830, 11796 | 17678, 214827, 0, 10093, 10748 | 18566, 195252, 6264, 12714, 13894 | 12150, 297757, 0, 9634, 9699 |
| Then 4,000 | 3777, 0, 2232, 7946, 9241 | 3909, 0, 914, 7176, 9634 | 3936, 0, 642, 3416, 9110 | 3939, 611, 0, 9339, 10027 | 3979, 209, 0, 11502, 12911 | 3828, 1723, 0, 9568, 9699 |
| Frozen | 6250, 0, 0, 1305, 1827 | 6250, 0, 0, 705, 1843 | 6250, 0, 0, 568, 1802 | 6250, 0, 0, 296, 1516 | 6250, 0, 0, 304, 1458 | 6250, 0, 0, 356, 1614 |
| Thawed | 6250, 0, 0, 559, 1147 | 6250, 0, 0, 30, 276 | 6250, 0, 0, 30, 157 | 6250, 0, 0, 25, 91 | 6250, 0, 0, 27, 110 | 6250, 0, 0, 68, 209 |
| Slow syncs | 6250, 0, 0, 965, 1311 | 6250, 0, 0, 30, 126 | 6250, 0, 0, 40, 202 | 6250, 0, 0, 28, 167 | 6250, 0, 0, 29, 123 | 6250, 0, 0, 37, 176 |
| Killed | 6250, 0, 0, 66, 152 | 6250, 0, 0, 32, 221 | 6250, 0, 0, 45, 116 | 6250, 0, 0, 49, 192 | 6250, 0, 0, 38, 215 | 6250, 0, 0, 66, 216 |
| Rebuilt | 6250, 0, 0, 30, 1688 | 6250, 0, 0, 32, 2163 | 6250, 0, 0, 28, 2114 | 6250, 0, 0, 26, 795 | 6250, 0, 0, 27, 791 | 6250, 0, 0, 33, 901 |
| Restarted | 6250, 0, 0, 66, 651 | 6250, 0, 0, 91, 786 | 6239, 0, 64, 49, 107 | 6250, 0, 0, 49, 99 | 6250, 0, 0, 33, 93 | 6250, 0, 0, 59, 223 |
| Another killed 6 s later | 6250, 0, 0, 59, 3097 | 6127, 0, 1234, 8847, 10486 | 107, 0, 61433, 13107, 14484 | 6250, 0, 0, 67, 574 | 6250, 0, 0, 48, 362 | 6250, 0, 0, 54, 688 |
| That one started | 6250, 0, 0, 46, 81 | 6250, 0, 0, 167, 4325 | 3692, 0, 38366, 10945, 12780 | 6250, 0, 0, 44, 279 | 6250, 0, 0, 40, 133 | 6250, 0, 0, 57, 402 |
| Payment down | 6250, 0, 0, 26, 420 | 6250, 0, 0, 24, 311 | 6250, 0, 0, 25, 287 | 6250, 0, 0, 24, 73 | 6250, 0, 0, 23, 124 | 6250, 0, 0, 25, 135 |
| The drain | 6250, 0, 0, 41, 94 | 6250, 0, 0, 40, 188 | 6250, 0, 0, 36, 187 | 6250, 0, 0, 58, 420 | 6250, 0, 0, 48, 108 | 6250, 0, 0, 65, 358 |
| A hot shard and stolen CPU, the first 15 s | 6250, 0, 0, 354, 3359 | 6250, 0, 0, 3375, 3834 | 6250, 0, 0, 150, 3162 | 6250, 0, 0, 344, 3523 | 6250, 0, 0, 578, 2474 | 6250, 0, 0, 1000, 2605 |
| The next 10 s | 6250, 0, 0, 127, 3097 | 6250, 0, 0, 3285, 3490 | 6250, 0, 0, 166, 3211 | 6250, 0, 0, 165, 205 | 6250, 0, 0, 148, 320 | 6250, 0, 0, 1323, 2851 |
| At 10,000, the first 15 s | 10000, 0, 0, 1237, 3539 | 9999, 0, 10, 3129, 4112 | 10000, 0, 0, 96, 406 | 10000, 0, 0, 279, 1491 | 10000, 0, 0, 45, 87 | 10000, 0, 0, 270, 1114 |
| The next 10 s | 10000, 0, 0, 3375, 3523 | 9998, 0, 18, 4358, 6488 | 10000, 0, 0, 59, 94 | 10000, 0, 0, 46, 60 | 10000, 0, 0, 50, 216 | 10000, 0, 0, 56, 95 |
| 30 reads an order, after 15 s | 1327, 0, 7558, 9142, 10814 | 1343, 0, 7400, 9110, 9306 | 1850, 0, 2335, 9896, 10158 | 2083, 0, 0, 51, 206 | 2083, 0, 0, 42, 135 | 2083, 0, 0, 69, 164 |
| Behind nginx | 3000, 0, 0, 33, 1090 | 3000, 0, 0, 77, 4850 | 3000, 0, 0, 34, 51 | 3000, 0, 0, 28, 1065 | 3000, 0, 0, 29, 1049 | 3000, 0, 0, 38, 1040 |
| In its stall | 3000, 0, 0, 3572, 3572 | 3000, 0, 0, 2769, 2769 | 3000, 0, 0, 4358, 4358 | 3000, 0, 0, 4948, 4948 | 3000, 0, 0, 5046, 5046 | 3000, 0, 0, 4555, 4555 |
| After it | 3000, 0, 0, 49, 643 | 3000, 0, 0, 34, 318 | 3000, 0, 0, 34, 856 | 3000, 0, 0, 30, 762 | 3000, 0, 0, 25, 635 | 3000, 0, 0, 30, 610 |

In overload the load's own cores were 67% to 90% busy, so those rows may understate both builds. In two rounds of 0.5.0, `verify` could not connect to a restarted node that was still warming up. The tool now waits for it.

**Two spans end in a fault, which spoils their worst second.** An order counts under the second in which it was due, so those in flight at the kill of all nodes count for the cold sale. They are its 50 to 90 orders in doubt, which we had taken for a fault of a sale's start.
The sign is that the last second with an order undecided was the span's last, in every run. The same holds for the worst second before nginx's stall. Both scenarios now have a mark before the fault.

**The second kill is no regression.** A restarted node reached its peers after 4.5 and 5.5 s, and one of 0.5.0 after 3.8 s, on a shared machine. So a kill after 6 s is a near thing for both, and the earlier rounds probably lost it by chance or through their compiler flag.
Of the 4.7 s of CPU in one such start, the optimizing compiler took 1.5 and the first compiler 0.9. Lowering the former's priority from the start would save a second. But it could not be raised again for the rehearsal, so that was left.

## Four earlier rounds

Commit 8c38b8a9 came before admission was mended and hot shards were split, and 87c5f7e3 had a compiler flag that slowed cold nodes.
Each round was `bench/spikes/run outage sick cold overload hot polls nginx` on 32 cores. The host kept the machine's cores waiting for 337 s in the first round, 172 s in the second, 1 s in the third and 8 s in the fourth.
The cells are as above.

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
- **Overload turned more away than 0.5.0 did.** One cause was [a brake that took a loop which never sleeps for one that lags](steady-admission.md#a-loop-that-never-sleeps-may-keep-up). That is mended, but its gain has no figure of its own. What is left of the gap is [not admission's](steady-admission.md#a-longer-queue-while-few-are-refused).
- **Lower thresholds for the compiler** spoiled the last round. Two new nodes shared one core at 900 orders a second, and the loop of the one with thresholds at a tenth took 29% to 35% of it, against 21% to 25%. In that round nodes stayed full for a minute.
- **After all nodes are killed,** the JVM takes 4 s, the wait for other nodes about 3, and the check of the lease about 3.
- **Full heaps on separate machines** came with a hung warehouse and a swamped store. One node whose warehouse hung for 100 s at 2,100 orders a second never kept over 107 MB after a collection, so suspect the store's buffers.

## Where to go on

1. Make an order cheaper, and a refusal too. No rule of admission that we tried gains capacity.
2. Find where a queue of seconds stands that the poller does not see. Until then a later brake risks orders in doubt.
3. Find why a stall of 1 s behind nginx costs some accepts 5 s, which is the client's timeout for a try.
4. Let the wait for other nodes and the check of the lease overlap, if the model allows it.
5. K39, K40, K52, K53, K55 and the cut-off broker of K54 in [the open bugs](open-bugs.md) are as they were. K53 may have become safe to mend where a warehouse waits for the dispatch.
