# Telling other systems about orders

Other teams want every order's events in Kafka, in order for each order, and a broker that is down must neither stop orders nor lose events.

## Where the events come from

Only the last was built. The others were turned down on paper.

| Option | Why not |
|---|---|
| Subscribe Kafka to the four services' outboxes | Four streams have no order between them, `OrderPlaced` carries the payment token, and an outbox batch is never stored when all its subscribers share the log |
| A fifth service that hears every event | Its news arrives out of order, as intake's does, so it would need a second copy of each order's state |
| A spill file on the leader | It is lost with the disk, and doesn't follow a shard that moves |
| **Rows of intake's, made from each change of the order's row** | They commit with the change, replicate and move with the shard, and can hold no token, since the row has none. Each costs an insert and a delete on three replicas |

Whether the feed is on is a row too. If it were only an option, one node started without it would drop its shards' events silently.

## Order without fencing

Kafka's idempotent producer orders one producer's records. It says nothing of a deposed leader that still sends, nor of a new producer after
a failure. Transactions would fence those, with a producer and a commit for each shard. Instead an order's next event is sent only after the one
before was acknowledged. Whoever sends event n + 1 has seen n in the topic, so first copies are in order. The price is that a repeat can follow
later events, and that a page takes up to five round trips.

## What the producer's documentation changed

- A timeout while waiting for metadata is documented as thrown, but goes to the callback (KAFKA-16372). The sink takes either, once.
- `send` blocks for metadata and buffers, so it has a thread of its own.
- Some errors leave a producer useless or out of order, so after any there is a new one.
- I first set the request timeout to 15 s, to report trouble sooner. The documentation wants it above the brokers' replica lag, or a slow follower
  causes repeats. It is back at the default, so a broker that dies is named after two minutes, though the lag shows at once.

## What it costs

All runs are `flash` at 2,000 orders/s, with everything on three cores of a busy machine.

| Producer | Its two threads, µs an order, one run each |
|---|---|
| Zstandard level 1, batches of 16 KiB | 42 |
| **LZ4**, 128 KiB | 29 |
| No compression, 128 KiB | 28 |

Batches are now 64 KiB, so that a topic of some hundred partitions fits the producer's buffer. On the loop, a fifth of the feed's samples were a transaction
searching its own writes, once for each of a page's deletes and reads. Past 16 writes it now hashes them.

| Beat, warm-up | µs an order, off and on | More by |
|---|---|---|
| 200 ms, 50 s | 473, 519; 500, 527; 575, 657 | 10, 5, 14% |
| **500 ms**, 90 s | [Below](#the-runs-of-release-010) | |

In the third of those pairs `perf` was attached, and showed a fifth of the difference to be the compiler, hence the longer warm-up. The slower beat took the producer's
threads from 6.5% of the loop's CPU to 5.3 to 5.9%. The same run without the feed cost from 473 to 666 µs within an hour, so a single pair says little.
Not tried: one row for all of a tick's events, which would save most of the inserts and deletes at a sale's rate.

## The runs of release 0.1.0

Three nodes, the load, the simulators and the broker shared three cores of a busy 32-core AMD EPYC guest. The pairs ran back to back,
and each run passed `verify`. An order makes 4.7 events.

```sh
LARKSPUR_FEED=127.0.0.1:9092 WARM_S=90 bench/sale flash 2000 60    # and without LARKSPUR_FEED
```

| Nodes' µs of CPU an order: off, on | More by | Median accept, ms | p99 accept, ms |
|---|---|---|---|
| 642, 701 | 9% | 11.4, 13.8 | 46, 80 |
| 666, 707 | 6% | 15.6, 15.8 | 257, 149 |
| 655, 678 | 4% | 12.9, 15.3 | 76, 97 |

A build overlapped the second pair's first run. The producer's two threads take about 35 µs of an order's CPU. A busier node lengthens
its ticks, which hides some of the rest, so the share is likely higher on a node at its limit; that has not been measured.

### With a real broker

| Command | What it does |
|---|---|
| `mvn test -pl tests/simulation -am -Dtest=FeedTest -Dsurefire.failIfNoSpecifiedTests=false -Dfeed.seeds=200` | [Simulated storms](../docs/testing.md#in-the-source-tree), with a topic that drops, delays and reorders sends |
| `mvn verify -pl cli -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=FeedIT` | A loaded cluster and a Kafka 4.4 broker with TLS and SASL, while both are killed. Kafka's consumer and the CloudEvents SDK read the topic, and every order's events are compared with the API's answer |

With `-Dfeed.rate=100 -Dfeed.seconds=100` the second also moves shards to a fourth node and back. Such a run killed the broker and a node three
times each. All 46,869 events of its 10,001 orders came in order, with 404 repeats.
