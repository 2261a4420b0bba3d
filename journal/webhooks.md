# Webhooks are one more sink of the feed

The [feed](feed.md) already kept each event in its shard until a sink confirmed it. So a webhook is a `Sink`, and adds nothing to the replicated state or to an order's path. [The guide](../docs/webhooks.md) has the rules.

| Choice | Why |
|---|---|
| One batch under way for each shard | It keeps each order's events in order with no numbering. The price is a rate that depends on the receiver's latency, which splitting raises |
| One destination, Kafka or a URL | An event is deleted when it is confirmed. Several destinations would each need a cursor, and the slowest would fill the disks |
| Only 413 and 422 halve a batch | Many receivers answer 400 to a bad signature. Halving on that would turn one wrong secret into a thousand requests for each page, and set every order aside |
| An empty batch before the setting changes | A wrong URL or secret is refused at the command, where somebody is watching |
| No word of an answer is kept, except its status | The operator chooses the URL, and a node must not become a way to read pages inside the company's network |
| The JDK's HTTP client on virtual threads | A shard has one request at a time, so the loop's own client would save nothing, and it would put a stranger's answers on the loop |

The tests check the signatures with the Standard Webhooks project's own library, and all their receivers are on loopback.

## Measured

Three nodes, six shards, both simulators, the load and a receiver shared three cores. The receiver spoke TLS with a CA of its own, and answered each batch after 50 ms. Each row is one run.

| Case | Result |
|---|---|
| 8,000 orders in 20 s, at up to 600 a second | All 40,000 events arrived once, the last within about a second |
| 25,000 orders at 1,000 a second, while the receiver answered 503 | All settled, and the health report named the feed |
| The receiver then returns | All 125,000 events arrived once within 9.2 s of the first, in batches of 492 on average. The shards end their pauses at different moments, so this is no ceiling |

### By a model tester who wrote none of it

The cores were shared in the same way. The receiver spoke plain HTTP, and answered at once without checking signatures. Each row is one run of `load`, and `verify` passed after all of them.

| Orders a second | Accept p99 | The oldest waiting event |
|---|---|---|
| 2,000 | 64 ms | 0.8 s |
| 3,000 | 29 ms | 0.9 s |
| 4,000 | 28 ms, and 54 ms in a run with no feed | 0.6 s |
| 6,000 | 136 ms | 0.6 s |
| 8,000, which overloaded the cores | 9.9 s | 13.8 s. The events had caught up a second after the load ended |

Webhooks have not been run on separate machines, or at the full sale's rate. [Their cost](traces.md#what-an-order-without-any-of-this-costs) was measured together with that of traces.

One cluster was upgraded from 0.5.0 node by node, and then took a sale with refunds, cancellations, passes and erasures. The receiver failed one batch in seven, with 500, 413, 422 or a connection that it closed after storing the batch.
Two nodes were killed in turn, four shards were split into seven, and payment was down for 12 s. During a second sale all nodes were killed, and restored from the backup.

| | Orders | Events | Repeats | Missing, or first seen out of order |
|---|---|---|---|---|
| Before the restore | 8,126 | 44,287 | 1,742 | 0 |
| After it, in all | 9,597 | 52,266 | 2,808 | 0 |

The example's table had each order's status and refunded amount right. No key, token or sampled address was in any event, span or log.
All 229 passes, refunds and cancellations of the staff had their author in the feed. The restore took the authors of two passes from their orders, as the guide says it can.

## Where to go on

- `order.erased` has no `by`, since the order's state does not hold the erasure's author. Only `/v1/actions` does, for a shard's last 100,000 actions.
- Filters by the type of event. Most receivers want two of the five.
- `reference` reaches a provider only in the calls that make something. A capture, a refund and a dispatch name the order alone.
