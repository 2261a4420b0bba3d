# Timing everything else

## The problem

Only the sale had been timed. `bench/sizes` times the rest at two sizes, and [the last section](#the-runs-of-release-010) has the figures.
All are single runs on five cores of a busy guest, which builds and, at first, another cluster shared.

Paging, dead letters, restarts, connections and large baskets grew no faster than the work, and were left alone. So were two gaps
that were known before, the cost of a list page and the 100 KB that an order allocates: waiting readers were far worse.

## Waiting readers in an outage

A waiting order's version is derived from the outage clock, so its reader watched that clock. The clock ticks four times a second,
and each tick had every reader read its order again, although a round of back-off comes to last a minute.

A rule can now give a test with its watch. Intake's asks whether the clock has started, stopped or reached the order's next round.
That still visits each reader at each tick, but reads no row. An index of readers by their next round would visit none, and was not built.

| 50,000 readers | Before | After, two runs |
|---|---|---|
| CPU of three nodes while they wait, % of a core | 162 | 26, 39 |
| Live accepts beside them: median and p99, ms | 89, 477 | 4, 12 and 4, 17 |
| Of about 1,000 such accepts, told `overloaded` | 29 | 0, 0 |

Reading that code showed two wrong bounds. Waits shared one with orders, so 200,000 of them would have shut a node to all requests.
And a leader's bound was for each shard, so 24 times that. A wait takes 2.4 to 3.2 KB over both its nodes; each now holds 100,000.

The first of those two runs also failed 720 waits, about one shard's on one node. A [new rule](overload.md) for a cut link took
a leader for silent if it owed an answer at every sweep, and with 24 shards asking in turn a healthy one can. It now
measures for how long the leader has answered nothing. The second run had no failure.

## A stream whose store has lost events

A sender stops for good if a subscriber's mark is past its last batch. Writing the first test for that showed that it stopped only
for one term: by the next, new batches had passed the mark, and those below it would have been dropped as repeats. The stop is now stored.
A sender that passes the mark before it hears any receipt still can't tell.

## LZ4 for entries: measured, not built

`experiments/lz4/Entries.java` compresses the entries of a log segment. This one came from one node
at its limit on `flash`: 1,246 entries of 26 KB on average, and about 3 KB an order. With lz4-java 1.14.1's native code:

| Unit | Size left | Packing, ns a byte | Unpacking |
|---|---|---|---|
| Each entry | 49% | 2.1 | 0.2 |
| All entries of one sync | 48% | 2.2 to 2.3 | 0.2 |

So an order would cost about 7.5 µs more, once packed and twice unpacked, and send 3 KB less to its two followers. That pays where
a byte costs both ends together over 2.5 ns. Between the one-core machines a round trip cost
[the same for 300 bytes as for 32 KiB](../experiments/README.md), so there it probably would not. With packets of 1,500 bytes it may.
Neither was tried, and loopback can't tell.

## The runs of release 0.1.0

What users call besides the [sale](../docs/performance.md), at a usual size and at ten times that.

```sh
bench/sizes all              # about 20 minutes
bench/sizes readers 50000    # one scenario, at any sizes
```

Each scenario starts three nodes and both simulators, and warms them up. Here they shared five cores of a busy 32-core AMD EPYC
guest with the script. **Each figure is one run**, and in most the smaller size ran first, on colder JVMs. CPU and live heap are
sums over the three nodes, and providers are as slow as in `flash`. Times with slashes are the median, the p99 and the longest.
*Live accepts* are 200 new orders a second beside the work, sent once each to any node and timed from when they were due.

### HTTP/1.1 clients

`connections`: together they place 1,000 orders a second and read each once. None failed. At so low a rate most of the CPU goes to
ticks, so compare the two protocols and not the figures with the sale's.

| Clients | 300 | 3,000 |
|---|---|---|
| Accept, ms | 12 / 39 / 63 | 9 / 19 / 43 |
| … with the same clients on three HTTP/2 connections | 9 / 27 / 54 | 8 / 23 / 111 |
| CPU for an order and its read, µs | 1,781 | 1,272 |
| … on HTTP/2 | 1,324 | 1,059 |
| Live heap, MB | 98 | 102 |

### Large baskets

`lines`: `flash` with its reads and lists, at 2,000 orders a second for 15 s. All settled, and `verify` passed.

| Lines in every order | 10 | 100 |
|---|---|---|
| CPU an order, µs | 869 | 905 |
| Accept, ms | 8 / 32 / 121 | 14 / **96** / 181 |
| Read, ms | 7 / 27 / 121 | 12 / **77** / 178 |
| List, ms | 7 / 26 / 115 | 12 / 73 / 164 |
| Settling, less the providers' time, ms | 38 / 99 / 3,719 | 52 / 158 / 1,442 |
| Largest node, resident, MiB | 362 | 492 |

### One customer with many orders

`customer`: all are placed at 4,000 a second, on the one shard that owns the customer. `verify` passed.

| Orders | 10,000 | 100,000 |
|---|---|---|
| Accept p99 while placing them, ms | 84 | 61 |
| CPU for the first page of 20, with 50 asked at once, µs | 349 | 165 |
| All pages of 100, one after another, s | 0.7 | 4.0 |
| A page among the first tenth, ms | 7.4 / 7.7 / 8.2 | 3.5 / 5.5 / 11.5 |
| A page among the last tenth, ms | 5.3 / 5.8 / 5.9 | 3.6 / 4.6 / 4.6 |

### Waiting readers

`readers`: each waits on an order of its own during a payment outage, over HTTP/2. Then each follows its order until it is confirmed.

| Readers | 5,000 | 50,000 |
|---|---|---|
| Heap for a wait, KB | 3.2 | 3.2 |
| CPU while they wait, % of a core | 34 | 39 |
| Live accepts meanwhile, ms | 4 / 6 / 11 | 4 / 17 / 28 |
| From payment's return until all have heard, s | 10 | 33 |
| Reads that this took; none failed | 25,028 | 257,276 |

A node holds 100,000 waits. One whose caller has gone is held until its time is up, which is at most 60 s.

### A full backlog, and its dead letters

`backlog`: orders pile up behind a payment outage. All three nodes are killed and started with a retry budget of 3 s, so that every
order becomes a dead letter. Those are listed and then replayed. Every live accept was taken. The orders are the script's own, so
`verify` was not run; [journal/replay-runs.md](replay-runs.md#the-runs-of-release-010) has a verified replay of a million.

| Orders | 100,000 | 1,000,000 |
|---|---|---|
| Live heap with the backlog; with the dead letters, MB | 307; 403 | 348; 330 |
| Largest node, resident, MiB | 545 | 1,111 |
| From the kill until every node is ready, s | 7.5 | 13.4 |
| … and until all are dead letters, s | 9 | 39 |
| Counting by cause; a filter that matches none, ms | 15; 15 | 21; 17 |
| All pages of 100, one after another, s | 8.7 | 84 |
| Live accepts meanwhile, ms | 8 / 25 / 72 | 8 / 27 / 104 |
| Replay until all have settled, s | 24 | 223 |
| CPU for a replayed order, µs | 372 | 330 |
| Live accepts meanwhile, ms | 12 / 28 / 79 | 18 / **101** / 319 |

### Known gaps

- **Live accepts missed the 50 ms limit during the larger replay.** Builds shared its five cores throughout, and it was not repeated.
- **With 100 lines, accepts and reads missed it too.** The load itself sent 28 ms late at p99. At 500 orders a second the p99s were 23 and 18 ms.
- **The first live accepts after the restart are slow**: a p99 of 207 ms and of 100 ms in their first five seconds.
- Dead letters are listed at about 12,000 a second, since each page of 100 waits for the one before. Count them by cause instead.
