# Timing everything else

## The problem

Only the sale had been timed. `bench/sizes` times the rest at two sizes, and [docs/sizes.md](../docs/sizes.md) has the figures.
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

[experiments/lz4/Entries.java](../experiments/lz4/Entries.java) compresses the entries of a log segment. This one came from one node
at its limit on `flash`: 1,246 entries of 26 KB on average, and about 3 KB an order. With lz4-java 1.14.1's native code:

| Unit | Size left | Packing, ns a byte | Unpacking |
|---|---|---|---|
| Each entry | 49% | 2.1 | 0.2 |
| All entries of one sync | 48% | 2.2 to 2.3 | 0.2 |

So an order would cost about 7.5 µs more, once packed and twice unpacked, and send 3 KB less to its two followers. That pays where
a byte costs both ends together over 2.5 ns. Between the one-core machines a round trip cost
[the same for 300 bytes as for 32 KiB](../experiments/README.md), so there it probably would not. With packets of 1,500 bytes it may.
Neither was tried, and loopback can't tell.
