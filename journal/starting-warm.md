# Starting warm

## The problem

On one core, the optimizing compiler took 45% of a restarted node for 25 s, while the loop ran slow code that collected profiles. A start took 48 s, nearly all of it [rehearsal](cold-nodes.md).
A model tester showed that JDK 25's ahead-of-time cache helps only together with a compiler that gives way: either alone left over 115,000 orders undecided after all nodes were killed, and both left 45,000 to 61,000.

## What was built

| Part | Why |
|---|---|
| `larkspur train` records a long rehearsal, with an outage and an overload, and makes the cache | The release's build runs it, and a checkout's does not. It takes about a minute |
| The cache is named after the JDK and the jars, and the JVM checks its sums | A node on another JDK, or with a damaged file, starts as before |
| A node without a cache makes one after five minutes, in idle time, if it has the memory | A JDK's update would otherwise undo the gain for good. No start waits for it |
| The node's jars are listed in order | A wildcard lists them in the disk's order, so an unpacked release would not have fitted its own cache |
| With the cache, the rehearsal takes 2,000 orders in place of 30,000, at a lower priority than the compiler | The compiler then gets 70% of the core and not half. It has its profiles, and needs few orders |
| After that, and in a cold start, the optimizing compiler gives way to the loop | It keeps a tenth of a full core, so that an overloaded node still gets faster |
| A cold start rehearses while it waits for its peers and its lease | That time was idle |
| The port opens only once the node's shards serve | Callers whom a shard could only hold took the whole core, and ended in doubt |
| Admission begins at 2,500 orders a second, not at 300, and its limit falls only on a full loop | It had shed a crowd for seconds while the loop was half idle |
| Callers end a rehearsal only on a node that leads | A rebuilt node had skipped it, and then led cold |

The long rehearsal stays for a node without a cache, so nothing could be deleted from it.

## Options for the training

These are single runs of one node on one core at 2,100 orders a second, on a machine whose other cores were overloaded. Runs of one build differed by as much as the rows do, so they only guided the design.

| Cache | Rehearsed orders | Ready | Not placed after a kill |
|---|---|---|---|
| From a rehearsal | 6,000 | 22 s | 7,200 |
| From a real sale, restart and outage | 1,500 | 14 s | 3,000 |
| From a rehearsal with troubles, and the higher first limit | 2,000 | 15 s | 8,400 |
| That, and the later opening | 2,000 | 14 s | 11,100 |
| That, and the rehearsal in the wait | 2,000 | 19 s, of which 4 went to the heap's pages | 11,700 |

The last two had other timelines and a load that lagged. In them the rehearsal in the wait raised the orders taken in the first four seconds after the opening from about 600 to about 6,800.

**A cache from a real sale is probably better,** since the compiler then spends no time on the rehearsal's own shoppers and providers. It needs three nodes, two simulators and a load, which a node's machine has no memory for. We chose one way that works everywhere. Training the release's cache on a real sale is the next thing to measure.

## Ready sooner, and warmer later

On twelve machines the nodes stood idle for 70 s between their start and the sale, and their compilers then took a third of the core for its first 10 to 20 s. Yet a start took 20 to 26 s, of which 5 went to the heap's pages and 12 to the rehearsal.
So a node with the cache that founds a cluster now rehearses for 8 s, and is ready. It then claims its heap and rehearses on, at a low priority, until it has had 20,000 orders or gets 100 requests in a second. After a cold start it does the same.
A node that joins or returns to a cluster at work does all of its warming up first, as before. With 5 s the rehearsal confirmed no order at all, since its own cluster takes that long to form.

The price is that a sale which begins in the very second of readiness meets a colder node than it did.

## The profiles stay

A warm loop was 3% to 4% cheaper without the cache's profiles (`-XX:-AOTReplayTraining`) in some runs, so we timed what they are for. Three nodes were killed at 6,250 orders a second, with four such clusters side by side and without `verify`.

| Variant, with a brake from 150 ms | Orders not accepted | Of those, in doubt |
|---|---|---|
| **The profiles, and an optimizing compiler that gives way** | 38,542 | 2,974 |
| The profiles, and that compiler at its usual priority | 102,201 | 29,832 |
| No profiles, in two rounds | 92,065; 154,534 | 22,528; 84,094 |
| No profiles, and the usual priority | 164,837 | 57,643 |

The second round was worse for all: two clusters with profiles and later brakes had 67,599 and 76,965 in it. In both rounds the profiles at least halved the loss.

## TLS

Behind nginx, three cold nodes were full at 1,000 orders a second, and thousands of orders ended in doubt. The rehearsal had no TLS and no HTTP/1.1. A node with TLS now rehearses both, with a throw-away authority and connections that come and go.
The training has them for a quarter of its shoppers, which made the cache 104 MB in place of 90. The gain was not measured by itself, since the benchmark got a ramp at the same time.

## A node's own training

One node without a cache ran at 10 orders a second. It began its training five minutes after its start, had the cache about a minute later, and its slowest accept took 58 ms. `verify` passed. The image's training has still not run.

## A cache that crashed on another processor

One of twelve nodes died of an illegal instruction, 80 s after its start. Its cache had been made on a processor with AVX-512, which that machine lacked.
JDK 25 also keeps the machine code between compiled and interpreted methods in the cache, and does not check that it fits. Only a method with many arguments used the missing registers, so the other nodes ran on, and no run on one machine could have shown it.
A release would have crashed nodes at random on older processors. The launcher now turns that part off, both in the training and in the node. `AotCacheIT.aCacheHoldsNoMachineCode` trains a cache and requires it to be without any.
