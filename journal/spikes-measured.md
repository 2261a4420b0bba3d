# What is measured of spikes and starts, and what is left

**None of the targets for three nodes has been measured.** `bench/spikes/run` played all its scenarios three times on a quiet machine of 32 cores, in turn with release 0.5.0.
Each of the six runs was cut off after 345 s, and the command then printed its figures only at the end, so all were lost. It now prints each sale's as soon as it has them.
We had guessed 280 s without timing a whole run. It is not known which scenario was still going, or whether one hung.

## One node

These runs had one node on one core with two shards, on a machine whose other cores were overloaded. The load average is given, since it explains much. The new build is d063db0a's with its cache, and `verify` passed in all three.

```sh
bench/spikes/run --nodes 1 --shards 2 '0:rate=10 3:rate=2100 15:mark 17:kill=0 17:start=0 48:hog=0 51:rate=14000 71:rate=1500 83:end'
```

| | New, first | 0.5.0 | New, second |
|---|---|---|---|
| The machine's load average at the start | 85 | 43 | 50 |
| Ready after | 19 s | 44 s | 17 s |
| From idle to 2,100 a second: the worst second's accept p99 | 169 ms | 192 ms | 116 ms |
| After the kill: not placed, and in doubt | 12,417 and 67 | 0 and 24,149 | 4,634 and 39 |
| After the kill: every order accepted after, and the limit held after | 14 s and 24 s | 20 s and 29 s | 9 s and 20 s |
| At 14,000 a second on half a core: not placed, and in doubt | 236,957 and 0 | 0 and 188,629 | 113,555 and 0 |
| There, the fewest settled a second in any 2 s | 1,260 | 1,081 | 3,856 |
| There, the worst second's read p99 | 201 ms | 2,654 ms | 766 ms |
| Seconds after it in which an order was still turned away | 6 | 3 | 2 |

**The first new run turned more orders away than 0.5.0 did.** The machine was twice as loaded, but the compiler may also have been starved, since it now gives way to a loop that overload keeps full. Three runs can't tell.
A further run with no kill took 3,300 to 5,500 orders a second in the overload, with a read p99 of up to 574 ms. So the 250 ms for reads and the 15 s for a start were missed here.
The figure `taken` counts an order under the second in which it was due, also if a later try placed it. Near the end of an overload it is therefore above the node's rate.

## Where to go on

1. Run `bench/spikes/run` with no time limit, on this build and on 0.5.0. Only `nginx` has been played on three nodes with its output seen, at 200 orders a second. `outage`, `hot` and `polls` have not.
2. In several runs with the cache, few orders settled in a sale's first 4 to 6 s, though accepts were quick and the loop was under half busy. It is not traced. Suspect the gate's false alarms at cold simulators, and `CatchUp`.
3. Try the optimizing compiler at nice 5, lower thresholds for it in the training, and [a cache from a real sale](starting-warm.md#options-for-the-training). The training has no TLS, which a cold node behind nginx needs.
4. A node's own training after five minutes has run only as the command `larkspur train`, and the image's has not run at all. The hint to pollers has no test of its own.
5. Not begun: splitting a hot shard and moving leads by load, the drain's use of a provider's capacity, and the stalls in [the open bugs](open-bugs.md). For the drain, two of 24 seeds of `ProxyRefusalTest`'s fragile provider fell from 180 calls a second to under 30 for three seconds.
