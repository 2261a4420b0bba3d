# One Raft group for a shard's services

## The problem

Each service had a Raft group of its own in each shard. With 24 shards, so that three nodes can grow to 24, each of three nodes
would hold 96 groups and RocksDB instances. An order also took eleven commits, one after another.

## Sharing a group

Services that are placed together share the group `orders-N`. A key's first byte names one table of one service
(`TableByte`), so they share no row. A prefix byte was the other way, and was not built: storage keeps a sorted index for
each first byte that is scanned, and busy tables would have paid for quiet ones. A service that is confined with
`--service-nodes` keeps its own group, and the simulation draws all three cases: shared, separate and mixed.

`flash` at 3,000 orders/s for 30 s after 35 s of warm-up, one run each, with nothing else changed. Three nodes, the load and
both simulators shared five cores of a busy 32-core AMD EPYC guest, where runs of one build differ by perhaps 15%.

| Shards | Groups | µs of CPU an order | Accept, median and p99, ms | Settling less the providers' time, ms |
|---|---|---|---|---|
| 3 | Separate | 655 | 16, 110 | 79, 322 |
| 3 | Shared | 558 | 13, 34 | 65, 125 |
| 24 | Separate | 862 | 25, 226 | 135, 914 |
| 24 | Shared | 767 | 20, 68 | 103, 222 |

Sharing saves about 100 µs. Going from 3 shards to 24 costs twice that, because every tick then seals an entry for each of
eight groups on a node. A node of a larger fleet leads fewer.

## Relaying within an entry

Two services that share a log commit in order, so the subscriber need not wait for the sender's commit. The relay hands it
the batch while the entry is being sealed, through the same inbox, with the same number and mark. The outbox stores a batch
unless every subscriber has taken it by then. An order now takes five commits.

Such a batch can never be delivered twice, so its number and marks could have been left unwritten too. They stay: that
would make two kinds of inbox. They now share one row with the store's clock and the last task's number.

The same change stopped other needless work:

- Tables of one row (`Cell`) stay decoded and are written once for each entry. Two of them, the outage clock and the keys'
  epoch, are usually absent, so each use had been a read of RocksDB.
- Steps pass the basket on as bytes. By the code it was decoded twelve times for an order, and is now decoded four times.
- An order's history is packed numbers, and requests that don't wait share one timer.

| 24 shards | Before | After |
|---|---|---|
| `flash`, 3,000/s: µs an order | 767 | 690 |
| Settling less the providers' time, median | 103 ms | 70 ms |
| `plain`, 6,250/s: µs an order | 414 | 286 |
| Settling less the providers' time, median | 132 ms | 55 ms |

The builds on the right also have the first changes to [rows in memory](rows-in-memory.md) and a load that holds its writes
for less time, so the gain is not this change's alone.

With the later work on storage, transport and the JVM, the same two runs took 459 and 234 µs, with median accepts of 9 and
10 ms, and `verify` passed. Seconds after them an idle node used 2.0% and 1.6% of a core.

## What did not come true

The aim was to halve the runtime's and the services' own time. In profiles of `flash`, their own frames were 18% of the node
before and 22% after, which is no gain. The gain is in what they ask of storage, whose frames fell from 38% to 24%. On
`plain` they are 20%, or 56 µs, spread over 16 transactions with no method above 1.2%, and they allocate about 40 KB an order.

These were weighed from that profile and not built:

| Idea | Likely gain | Why not |
|---|---|---|
| No step row while a call is under way | 4% | That row is the second guard against a repeated event |
| Keep open orders decoded | 2% | They would outlive young collections |
| Write a client's key once, not when its order opens and again when it ends | 1% | A stuck order must keep its key past the window |
| The basket in a row of its own | 350 bytes of log an order | Two more writes, and a second look-up for each read |

The change broke one test's assumption: a provider can now hear of an order before its client does.
