# The floor of an order's cost

## The problem

Release 0.1.0 could not carry the sale on twelve one-core machines: 25,000 `flash` orders a second left 3.5% of them undecided. Its profile
was flat, and [tuning](cost-of-an-order.md) had stopped paying. A flat profile doesn't say whether the work is near its least or has the wrong shape.

## The method

A prototype, [experiments/floor](../experiments/floor/README.md), serves the same API under the same load and simulators, and syncs on a majority before
anything leaves. It has fixed leaders and no retries. Each of its design choices has a switch that puts back the release's way, so that each can be priced alone.
Its README has the method, the roofline and every run.

| µs an order, three replicas | 0.1.0 | Prototype | Prototype, all switches back |
|---|---|---|---|
| `flash` at 6,250/s | 312 to 315 | 73 to 87 | 278 |
| `plain` at 6,250/s | 227 to 234 | 56 to 58 | |

With its switches back it costs nearly what the release does. So the choices make the difference, and not what the prototype leaves out.

One more round was run before the results were relied on, again on a shared machine, with three cores for the load and the simulators
(every figure (`experiments/floor/results/compare-repeated.jsonl`)). The prototype passed `verify`, and the release was not verified.

| | 0.1.0 | Prototype |
|---|---|---|
| `flash` at 6,250/s, µs | 278 | 66 |
| Its accepts: median; typical p99, ms | 13; 94 | 20; 32 |
| `plain` at 6,250/s, µs | 213 | 48 |
| `plain`, µs: the release at its limit of 13,300/s, where it left 4,841 orders undecided, and the prototype at 12,500/s | 169 | 37 |

## What each choice was worth, and what became of it

| The release's way | Added µs on `flash` | Decision |
|---|---|---|
| Rows put into RocksDB | 107, which overstates the release | [Open orders in slots](slots.md), and [sorted files of our own](finished-orders.md) |
| Keyed protobuf rows | 12 to 18, which understates it | [Slots](slots.md) |
| Whole rows in the log | 4 to 10 | [The basket is logged once](slots.md) |
| Ticks that follow the loop's share | 52 to 55 | [Ticks that follow the traffic](fewer-packets.md) |
| Waking for each packet | 23 | Kept. One wake-up in a tick missed the latency limit on separate machines |
| Netty's stream objects | 15 to 16 | [Dropped](request-path.md) |
| Followers that apply every entry | 2 to 6 | Kept, so that a follower can lead at once |
| NIO, a buffered log, no JSON templates, a parser for each body | Within the noise, or cheaper | No reason to change |

## Wrong guesses

- That the cheapest tick on loopback is the best. With one wake-up in 10 ms and no common clock, the median accept on separate machines was 30 to 45 ms.
- That epoll, io_uring and `O_DIRECT` would save system calls that matter. None gained anything.
- That tight loops predict a node. Libraries ran about three times slower in it, probably because each tick starts with cold caches.
- That a product on the prototype's design would warm as quickly. [It doesn't](ready-for-a-sale.md).
