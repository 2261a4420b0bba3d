# The way of a request, and the JSON of an order

## The problem

An order on `flash` brings about four requests and four calls to providers. In a profile of one node, reading and writing their JSON and taking
the requests to intake and back cost about a sixth of the process. No part was large, and each ran two to three times slower than in a tight loop.

## Method

`bench/cost` ran three nodes on a core each, **on a machine that was shared with other heavy work**. Each figure is from one run with a window of 15 s, and like runs
differ by up to 2 µs in a part. The first table is at 4,000 orders a second and the second at 5,000, since a run of the old code at 6,250 was overloaded there.
The column "Stores" is the engine, rows and replication, which these changes did not touch. All are µs an order, for three nodes.

| Before orders were held in slots | Stores | Reading orders | Writing orders | Routes, guard and budget |
|---|---|---|---|---|
| At the start | 184 | 9.8 | 12.0 | 12.3 |
| Orders written from fragments; one object for a waiting request | 184 | 10.0 | 10.6 | 12.4 |
| A scanner reads bodies; paths are split with `indexOf` | 187 | 5.6 | 9.5 | 9.4 |

| With slots | Stores | Reading orders | Call bodies | Verdicts | Keys' digests | An order's view | Routing |
|---|---|---|---|---|---|---|---|
| At the start | 137 | 3.6 | 6.1 | 4.1 | 1.9 | 2.4 | 14.6 |
| No maps or measuring; bodies from fragments; texts as slices | 126 | 6.1 | 4.0 | 3.9 | 1.1 | 0.8 | 10.3 |
| Slices taken back; the scanner reads verdicts | 108 | 3.8 | 3.5 | 1.9 | 1.1 | 0.6 | 11.0 |

The stores' column falls in the second table because the machine's load changed and other work landed, so a part of each gain there is not ours.
Each change has a column of its own, which shows what it gains by itself. All JSON now costs 17 µs in that profile, against 15.5 in the prototype on a quieter machine.

A second measure ran the API alone, over a fake cluster, in batches of 20 orders and 60 reads with 2 MiB of other memory written between them.
The variants ran at the same time on one core, since in turn the same code differed by half. These are ns a request, on three cores.

| | Placing | Reading |
|---|---|---|
| At the start | 3,150, 3,280, 3,290 | 1,370, 1,490, 1,430 |
| Fragments, and one object for a request | 3,100, 3,180, 3,170 | 1,140, 1,230, 1,210 |
| The scanner too | 2,290, 2,440, 2,310 | 1,210, 1,210, 1,200 |

## Decisions

**A scanner of our own reads JSON, and Jackson words the refusals.** The prototype kept Jackson, and release ec5ea85 has the version that used it throughout.
A body is 300 bytes, so setting up a parser, its symbol table and its contexts was much of the work. The API's reader always knows what must come next, and so only has to
recognize that. When it meets anything else, `JsonFaults` has Jackson read to the same token, which gives the path, the type that was found, or a syntax error's line and column.
A valid body with an escape in a string also goes to Jackson, for that string.

The risk is a reader that disagrees with JSON. Two tests compare it with Jackson on 20,000 damaged documents each. We also sent 300,000 damaged bodies, paths and queries
to the old and the new API, of which 85,000 were accepted, and compared the statuses, the bodies and the requests to intake. At first 439 differed, because Jackson words one error
differently in `nextName` and `nextToken`. Now none does. Jackson guessed the encoding of a provider's answer, and the scanner takes only UTF-8, as RFC 8259 requires.

**Orders and calls are written from constant fragments.** This gains less than we expected: 1.5 to 2.5 µs for orders and 2 for calls. The prototype had found templates to be within
the noise, and was nearly right. What remains is mostly the first touch of the reply's objects and of the basket, a tick after they were made.

**A local request is in no map and is not measured.** Pending requests hang in a linked list, and only forwarded ones are also found by id. A read has no weight for
backpressure, and an order with an ordinary basket is known to be a small reply. Sizing those two messages had cost 1.9 µs, and the map 2.2.

## What failed, or was left

- **Texts as slices of the body**, set with protobuf's `set…Bytes`, were meant to spare the encoding of strings. Reading went from 3.6 to 6.1 µs, which is as much as
  all of the encoding costs. Protobuf checks each slice for UTF-8 again.
- **A hand-written varint cursor in `PackedBasket`** saved 45 to 80 ns a reading, or about 0.5 µs an order. `CodedInputStream` stays.
- **A loop over a path's characters** in place of several calls of `indexOf` was no faster, and went again.
- **Micrometer's timers** cost 0.4 to 1.1 µs. Counters of our own were not built.
- **Requests and replies are still protobuf objects on the node where they came in.** Building, sizing and encoding the basket, and comparing it for a repeat, cost about 5 µs,
  and packing it straight from the body might save 3.5 of those. That needs `PlaceOrder.basket` to be bytes, which is the same on the wire. It was not built.
- **A profiler that attaches late blames the wrong lines.** It gave 2.9 µs to writing a number, which takes 0.4. Start the nodes with
  `-XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints`, as the last two runs were.
