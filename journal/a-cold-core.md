# A core whose caches are always cold

## The problem

[The last try](a-busy-core.md) missed every goal of speed, and left the tree dearer than release 0.5.0. Lone nodes side by side put the difference at 12% to 13% of the loop.

## The compiler

[Lone nodes ran side by side](../experiments/side-by-side/README.md) on one core at 1,300 orders a second, with their compilers on other cores. Two like nodes differ by about 1%.

| Setting, with the ahead-of-time cache | The loop after 60 to 80 s | The optimizing compiler's CPU |
|---|---|---|
| As it was | 1.00 | 10.7 s |
| No delay of profiling | 0.96 to 0.97 | 11.9 s |
| **That, and thresholds at a tenth** | 0.91 to 0.92 | 18.8 s |
| That, and the JVM's own inlining limits | 0.88 to 0.89 | 42.4 s |

A warm node with the cache had been 4% to 7% slower than one without. JDK 25 multiplies the thresholds by 100 or 250 for each method that its training has seen, so what the training left to the first compiler stayed there.

## Changes to the code

| Change | Its gain | How it was measured |
|---|---|---|
| A commit's calls are written straight into their batch, with no request or callback for each | 2.4% of the loop. An order leaves 32.5 KB of garbage where it left 35.6, and a call in flight has three objects fewer | Lone nodes side by side |
| All that a tick's verdicts need is fetched side by side, and the time of day is read once a turn | 1.7% of the loop | The same |
| Ticks follow the rule of release 0.5.0 again, and so reach 16 ms when the loop is 70% busy | 3 points of a core, for 2 ms more in the median and no worse a p99 | Two fleets of twelve machines at 20,000 orders a second, with the rules alternating every 8 s |
| Patterns, streams and maps are gone from the code that runs once a tick | None that lone nodes show. They had been 3% to 4% of the loop in a profile of three nodes | The lone nodes' load has no peers, no UUIDs as keys and no sold-out items |
