# Comparing with the alternatives

The design expected Larkspur to cost half of the batched PostgreSQL and Kafka baseline, which had measured 421 to 437 µs an order at
6,250 orders/s on three cores, and 186 to 202 µs at saturation. Larkspur now measures 214 to 254 and 125 to 136. Set against those old
figures, it would have looked close to the goal. Run side by side, [it costs more than the baseline](../docs/comparison.md).

## The old figures were the wrong guess

They were taken beside other benchmarks, with settings chosen for seven cores. Unchanged, the baseline now cost 291 and 81 µs, so the
goal is missed against that version too. Then it got its turn at tuning. One run each, with 9 to 14 other cores busy, and windows of 20 s:

| Intake | Partitions | Batch, status ms | Warm-up s | µs at 6,250/s | Accept p99, settle p99 ms | µs at saturation | Settled/s |
|---|---|---|---|---|---|---|---|
| HTTP/1.1, as it was | 2 | 25, 50 | 60 | 291 | 118, 444 | 81 | 34,961 |
| HTTP/2 | 1 | 25, 50 | 60 | 222 | 36, 165 | 65 | 42,469 |
| HTTP/2 | 1 | 25, 200 | 60 | 189 | 34, 440 | 61 | 42,748 |
| HTTP/2 | 1 | 50, 200 | 60 | 167 | 60, 483 | 63 | 39,124 |
| **HTTP/2** | **1** | **35, 100** | **45** | 199 | 43, 259 | 70 | 39,006 |
| HTTP/2 | 1 | 35, 100 | 150 | 200 | 43, 268 | 65 | 41,362 |

Its cost at a fixed rate is mostly a cost per batch, so it can be made almost as cheap as one likes by waiting. The rule chosen was the
cheapest setting that about keeps Larkspur's own limits, 50 ms to accept and 250 ms to settle. The last row shows that 45 s warms it enough.
HTTP/2 is what Larkspur's load speaks. Newer versions of PostgreSQL were not tried.

## The engines

One run each, 45 s of warm-up and a window of 15 s, with 7 to 18 other cores busy. Repeats differ by a fifth, which is more than most settings do.

| Restate: partitions, threads, open orders | µs | Settled/s | DBOS: connections, `commit_delay` µs, open orders | µs | Settled/s |
|---|---|---|---|---|---|
| **6, 3, 2,048** | 3,070; 2,566 | 970; 1,163 | 64, 0, 256 | 3,400 | 847 |
| 6, 3, 4,096 | 3,019 | 988 | 16, 0, 256 | 4,455 | 370 |
| 6, 1, 2,048 | 3,216 | 500 | 64, 1,000, 256 | 3,042 | 966 |
| 3, 2, 2,048 | 3,411 | 874 | 32, 300, 64 | 2,812; 3,411 | 948; 813 |
| 3, 1, 2,048 | 5,587 | 500 | **32, 1,000, 64** | 2,902 | 984 |

Restate did worse in two of the three rounds that count (4,254 and 5,122 µs) than in these trials. The cause was not found.

## Where Larkspur's CPU goes

Two rehearsals gave 232 and 233 µs at 6,250/s, and 126 and 139 µs at 17,700/s. A line through the two loads gives about 80 µs an order
plus one whole core that does not depend on the rate. So the part for each order is alone about the baseline's whole cost at
saturation, and longer ticks can't reach the goal there.

One node's profile at 6,250/s, in the first rehearsal: the loop 73%, a RocksDB merge 17%, the collector 5%, checkpoints 3%. Within the loop, and
overlapping: system calls 17% of the whole (the log's sync 9), HTTP/2 with the API and providers' answers 17%, handlers 16%, sealing 14%, and
receiving Raft messages 12%. No single part is large. Fewer shards and longer ticks were not tried, since the comparison is of the defaults.

## Saturating an open loop

The others' generators are closed loops. Larkspur's sends whatever happens, and far past capacity it would measure refusals and resends. So the script
climbs 6% a second until 40,000 orders are behind, and measures at the best rate settled over three seconds. That rate then held for 36 s with
nothing refused, on 2.3 to 2.5 cores, so the true limit may be somewhat higher.

The warm-up also showed that a cold cluster on three cores can't take 6,250 orders/s at once: in five runs, 2,600 to 19,700 orders of
its first 20 s got no decision after every try. `verify` passed with them in the history.
