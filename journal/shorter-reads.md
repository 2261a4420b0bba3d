# Shorter reads, and 304

## The problem

An order on `flash` brings 2.7 reads and 0.3 lists, which cost 39 µs of its CPU. The aim was 20. The profile had no peak. These are µs an order, of 180 on the loop, on a busy Intel Xeon guest:

| Part of all four requests | µs |
|---|---|
| Decoding heads | 3.7 |
| A read's way in, to its reply | 15.6, of which the slot's and the row's look-ups are 2.5, decoding the row 1.0, the view 1.3 and lists 2.4 |
| An order's way in, to its reply | 19.7, of which reading, sizing and encoding the basket are 6.2 |
| Answers | 16.7, of which JSON is 8.0 |
| Forwarded requests and replies | 7.5 |

The floor is low: copying an answer's 730 bytes twice and missing the cache four times take under 1 µs a read.

## The wrong guess

Trivial methods rank high where they first touch a reply, a tick after it was made. So we took the cost to be cache misses in the reply's objects, and planned to go from the row straight to JSON.
Before giving up the `Order` message, we tried the premise in [a patch](../experiments/early-answers/README.md) that writes the JSON as soon as the rule has run. The same patch serves requests by kind, once in a tick.

Two runs differ by 8 µs, so the patch changes its mode every 250 ms within one run. These are the loop's µs an order, as the mean of three nodes and three spans of 20 s:

| Neither | JSON at once | By kind | Both |
|---|---|---|---|
| 150.9 | 152.7 | 151.3 | 151.7 |

Neither gains anything, so the reply's objects are not the cost. `OrderJson` alone shows what is: an order takes 1.4 µs in a tight loop, and 2.7 µs in batches of 50 with a sleep between them.
All code runs at half speed after a sleep, and only running less of it helps. The `Order` message therefore stays. Rules, tests, forwarding and the archive share it.

## What was cut

| Change | Before | Gain by itself |
|---|---|---|
| Texts are copied whole, and checked for escapes eight bytes at a time | 2.7 µs for an order's JSON, in batches | 0.7 µs of that in one comparison, or about 3 µs an order |
| The basket is encoded straight from the body (`MessageEncoder`) | 1,780 bytes of garbage, and 2.4 µs for sizing and encoding | Those objects are gone |
| The history stays packed until its JSON | 740 bytes of garbage, and 1.7 µs | Those objects are gone |
| One object for a request's three callbacks | | Not timed |
| Plain counters for requests' times, in place of Micrometer's timer | 1.2 µs | None shown. The time moved to the reading of the clock beside it |
| HPACK reads a copy of the head on the heap | 3.7 µs | 0.2 µs, which is within the noise |

**The aim of 20 µs was missed.** A later profile, with other parts' changes and with more fields in each order, shows no clear gain in the whole. Of a node's samples, a read's way in had 7.1% before and 8.1% after, answers 7.6% both times, and their JSON 3.9% and 3.5%.

`-XX:UseAVX=2` made the JSON a quarter slower. A decoder of our own for HPACK might save 1.5 µs, and one for rows 0.7. Each would be a second reader of a format, and neither was built.

## ETag and 304

Three reads in five show a version that the reader has. The tag is the version in quotes, since one version is one state, [also across a recovery](bugs/bug-settled-versions-across-a-recovery.md).
So a client needs no cache of tags, and HPACK sends a usual tag as one byte. The node still asks the leader and waits for a majority, and only then leaves the body out.
Answers stay `no-store`, because they hold addresses, so the shopper's page sends the header itself. The load records a 304 as a sighting of the order that it had, and `verify` judges it like any other.

| One node, 100 orders a second for 20 s | Bytes sent to clients, an order |
|---|---|
| `flash` | 3,290 |
| `flash-etag` | 2,040, or 38% fewer |

`verify` passed on a run of `flash-etag` with 3,998 orders. Its CPU at the sale's rate has not been measured.
