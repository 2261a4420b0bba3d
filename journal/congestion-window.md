# A provider that queues

**The problem.** [The gate](gate.md) found a provider's capacity only from its 429s, so the nodes [kept one that sends none overloaded](bugs/slow-provider-stays-overloaded.md).

The figures come from the gate's model, whose provider now has a speed. Calls beyond it wait in line, and are worked on even after their time-out of 10 s. `experiments/queueing-providers` has the sweep and its output.
It plays 3 to 48 nodes with 30 to 3,000 orders a second, and counts from the 60th to the 180th second. Each cell is the range over ten runs.

| Calls answered in time, % of the provider's speed | It is too slow for the sale | It had a fifth of its speed for a minute | It returns after 90 s |
|---|---|---|---|
| Before, with 3,000 orders a second on 48 nodes where the others have 1,000 | 12 to 28 | 26 to 71 | 37 to 58 |
| No more calls in flight than were answered within a span of time | 56 to 89 | 85 to 100 | 72 to 100 |
| **A window that each answer widens or narrows** | 100 | 95 to 100, where the backlog ends | 100 |

In the second and third columns the provider is quick enough for the sale. Before, its backlog grew all the same. Its queue averaged 8 to 48 s, and now averages 2 to 4 s.

`slow_warehouse.py` plays the second column on a real node with ten orders a second, behind a proxy that lets calls queue. Each row is one run of 210 s.

| | Calls that timed out | The longest queue | Orders not dispatched: at the peak, and at the end |
|---|---|---|---|
| Commit 38f3cfa53 | 4,361 | 63 s | 1,842, and still rising |
| With the window | 69 | 9 s | 555, and 2 |

## The rule

An answer that takes `L` changes the window by `target / L - 1`, so a round trip multiplies it by `target / L`. All nodes see the same queue, so that settles at the target without any word between them.
Only calls that no later one has overtaken count as waiting, so orders that hang and a long tail of latency don't fill the window.

The hard part is a provider that is slow without a queue, which no fixed target can tell from a full one. Three things spare it:

- A healthy gate has no window. It gets one when the quickest answers have risen bit by bit from half the time-out to two thirds. A step in latency does not count, and nor does a rise that uneven latencies could give by chance.
- The target rises from a fifth of the time-out. A queue follows it, and sends it back at a half. Otherwise it reaches the time-out after 64 s, which ends the limit.
- A provider that returns from an outage gets a target of five of its latencies, and so none if it takes 2 s.

## What failed

- **Counting the answers of the last span** (`counted-window.txt`). On paper it bounds the queue by the span. But each node's calls left in one clump and were answered in one, so each count saw a whole round trip. The queue grew until the nodes took the provider for slow by itself, and let everything go.
- **A window for every provider that returns.** With a steady latency of 2.5 s, a window that triples in each round trip took too long for `PartialTroubleTest`. One that grows faster can overshoot the time-out.
- **Two calls as the first window after an outage.** A quiet shop's window stayed under the 16 calls by which the gate notices an outage. At one order a second on each node, a warehouse that hung again was then down after 67 s, against 24 s. A return now begins with 16. The sweep's figures are from before that.
- **A fourth root in place of the square root,** to even shares out sooner. The queue got 0.3 s longer, and the shares were hardly more even.

## What is left

- The first overload is noticed only at 6.5 s of latency, so a sudden one still times out a few seconds' calls.
- Shares even out over minutes. The least node got a third to nearly all of an even share, and quick reservations can take several times the bookings' share meanwhile.
- An operation can still count as down for a second or two near the queue's peak, as in about a quarter of the runs.
