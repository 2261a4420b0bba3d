# A node warms up before it starts

## The problem

Twelve one-core machines carried `flash` at 5,000 orders/s while nodes were killed, wiped and restarted. Every promise held, and each
failover took under 2 s. But each *return* of a node cost its customers 10 to 25 s: it took its shards back as soon as its log had caught
up, ran them in the interpreter and the first compiler, fell behind, and answered `overloaded`. A rolling restart, which should fail
nothing, was the worst fault of all. Nine nodes that joined under load did the same. On one large machine this had looked harmless,
because the compiler had cores of its own.

## Options

| Option | Result |
|---|---|
| The ahead-of-time cache, or a lower priority for the compiler | Measured and dropped: see [jvm-on-one-core.md](jvm-on-one-core.md) |
| Take leaderships back later, and one at a time | Not built. Following warms little of what a leader runs, and a cold node fell behind on a single shard |
| Made-up orders beside the real node, which declines to lead until they are done | Not built. The two would share the core, and it needs another state in the protocol |
| **Made-up orders before the real node starts** | Built. A cluster of three on one loop and loopback sockets, for 20 s at most. A one-core machine gets through about 7,000 orders |
| **Shed only on lag that lasts, and never everything** | Built as well: see [overload.md](overload.md) |

## What each gave

The same fleet and rate, one run each. Nodes 0, 1 and 2 got SIGTERM in turn and started again at once: 20 s apart in the first run, and
55 s apart in the others, to leave time for the warm-up.

| | Seconds with an accept over 3 s | Slowest accept | Failed after one retry |
|---|---|---|---|
| Neither | 31 | 11.3 s | 4,453 |
| Warm-up | 19 | 10.6 s | 340 |
| Warm-up, and a floor under shedding | 2 | 3.2 s | 0 |

So the first guess, that warming up would be enough, was wrong. The rehearsal has one shard and no backlog, and the real node still
recompiles much in its first seconds. A spell of lag that would have cost 300 ms in a queue became seconds through `Retry-After`.

## The price

A node is away 20 s longer, during which its shards have two copies. After a loss of power on all nodes, the first accept comes after about 25 s instead of about 10. The cluster was back to normal after about 40 s either way. `larkspur up` turns the warm-up off, since a
large machine hardly needs it.
