# One provider in many processes

A sale of 25,000 orders a second makes about 50,000 calls a second to each provider, which was all that one process could do, and
400,000 orders make sixteen times as many.

## Dividing the calls

| By | Why not, or why |
|---|---|
| Idempotency key | A capture, an undo and a look-up must meet the key that they refer to |
| Order | Works, but every node would talk to every process, and a packet costs a one-core node about 100 µs |
| The customer's bucket | Chosen. Shards are ranges of buckets too, so a node calls one or two processes in any size of fleet, and a part of `verify` reads only the regions that it overlaps |

For that, every call now names its customer. The price: a key that the pipeline used for two customers of different regions would
execute in both, where one process would answer 422.

## One count of stock

Three sale SKUs are limited, and about 15% of baskets hold one. These options were argued, and only the last was built.

- **A share for each region** never oversells, but says "sold out" while another region has units. One customer could buy only a share.
- **Regions that borrow blocks** have the same flaw for the last units, or need a protocol to call them back.
- **A request to a keeper for each reservation** needs a record for each, and recovery for those that a crash orphans.
- **Rounds with balances.** A region sends the keeper all its waiting baskets, and with them its total for each SKU that moved. The
  keeper corrects its count by the difference, and then grants. A lost reply, a crash, a key closed meanwhile and a release are all
  the same thing: a total that differs. Totals restart at each setting, which regions get in order from the same replies, so each
  region's ledger stands alone and `verify` adds sales by setting.

`RegionsTest` replays the ledgers of 30 seeded runs with crashes and overtaken messages. With real processes, three warehouse regions were
each killed once during a sale of 30,000 orders. All three limited SKUs sold exactly their 683 units.

## Cost

Ledger lines are now stored as protobuf, for `verify`'s sake. Filters and indexes moved into a bounded cache, since they grew with
every key. `Throughput` offered 30,000 calls a second with `flash`'s latencies to one process on two cores of a shared machine, at load
averages near 24. Each row is one run. CPU is taken after 38 s, over as little as 12 s, so one flush of a table moves it.

| Version | Provider | Seconds | µs a call | Collector |
|---|---|---|---|---|
| JSON lines | payment | 50 | 50 | |
| Protobuf lines, profiled | payment | 50 | 61 | 22% of samples |
| The same, G1 with a pause goal of 15 ms | payment | 60 | 58 | About 50 ms in every 300 |
| The same, a young generation of 1 GiB | payment | 60 | 50 | 32 to 103 ms every 3.6 s |
| The same | warehouse | 210 | 37 | |
| The same, compaction at the lowest priority | warehouse | 220 | 37 | |

In both warehouse runs 1% of answers left over 20 ms late. In the first, the last ten seconds fell behind, with 12,859 calls in flight
instead of 3,000, and the cause was not found. Lowering compaction's priority didn't change the 1%, and was dropped.

## Wrong guesses

- That dropping JSON would make a call cheaper. It didn't show: the profile is spread over the collector, RocksDB and HTTP/2.
- That a short pause goal keeps pauses short. Every collection copies the calls in flight, so a smaller young generation only made
  pauses twelve times as frequent. They are charged to the pipeline's settling time, and so `/sim/stats` now counts `late_answers`.

Not measured: more than three regions, regions on separate machines, and more than 5.9 million calls in one process.
