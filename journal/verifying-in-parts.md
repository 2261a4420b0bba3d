# Verifying in parts

`verify` used about 380 µs of CPU an order on one machine ([the earlier runs](checking-a-sale.md)), and took every ledger line as JSON.
A sale of 30 million orders would have taken over three hours of CPU, and a larger one would not have fitted a disk.

## Decisions

**A part is the load's part.** Nearly every promise is judged from one customer's evidence, and a load part has all requests of a
range of customers. So verification runs where each history lies, and no history moves. Dividing the load by order number instead
would have needed a shuffle between all machines.

**Three sums cross parts:** units sold for each stock setting, the backlog for each second, and the last replay of everything against the order
that has been stuck longest. A part's file was 2.5 KB. One machine runs the same merge on one report, and every planted violation in the
tests passes through that file's format.

**Calls name their customer.** That removed the sort by order, and lets a simulator send a part only its own lines. Lines travel and are
sorted as bytes, and are parsed once, when they are judged. A call under the wrong customer used to break P19. It now breaks P2, in that
customer's part.

**The audit runs on event loops.** It had a virtual thread for each request, woken twice. Now each worker keeps 128 requests in flight from
one loop, in the order of the store's keys, and workers start on slices far apart so that all nodes are busy. It no longer parses the
history to learn ids: an order that a list lacks is read in the follow-up.

**Lists stay.** A bulk export would cost the nodes less, but would not be the path that customers read by. At 21 µs an order, 30 million
orders are under a minute's work for twelve such cores.

## Measurements

One run each, with `verify` and every server together on three cores of a shared AMD EPYC. The stand-in computes one confirmed order for
each customer, with a 202, three reads and four calls.

| Cluster | Orders | Sorting | Audit | Ledgers | Checking | CPU | Live heap |
|---|---|---|---|---|---|---|---|
| One real node, `flash`, profiled | 904,111 | 3 s | 25 s | 2 s | 15 s | 78 s | |
| Stand-in, part 1/4 | 749,994 | 2 s | 10 s | 4 s | 11 s | 56 s | 260 MB |
| Stand-in, part 1/4 | 7,499,994 | 10 s | 65 s | 24 s | 58 s | 340 s | 274 MB |

The 380 µs came from a busier machine and an older parser of times, so 86 µs against it overstates this change by an unknown amount. In
the profile the compiler was 18%, the checks 15%, and compressing and reading scratch files 13%.

The plan had been to rewrite the checks without streams. They were never the cost, and are as they were.

Not measured: separate machines, and real nodes whose orders no longer fit their memory, which will slow the audit.

## The design and the runs of release 0.1.0

1. Histories are sorted on disk into slices of customers.
2. The audit walks each customer's whole list at the node that leads it. It reads by id each order that is still moving, until it is
   at rest, and one in 16 of the others. A 503 is retried for 30 s.
3. The ledgers are taken after the audit, so that they hold all that it saw, and are sorted into the same slices.
4. Orders that no list showed, or whose undo is still on its way, are read again with their ledger lines.
5. Each customer is judged alone.

The number of slices grows with the evidence, so memory stays level. Scratch files go in the histories' folder, and are removed at the end.

| Cluster | Orders | Heap | Time | CPU an order | Scratch |
|---|---|---|---|---|---|
| One real node and four simulators, `flash` | 904,111 | 2 GiB | 45 s | 86 µs, and 21 µs at the node | |
| A stand-in, part 1/4 | 749,994 | 1 GiB | 27 s | 74 µs | 0.3 GB |
| The same | 7,499,994 | 1 GiB | 157 s | 45 µs | 3.1 GB |

Each is one run, with `verify` and all its servers together on three cores of a shared AMD EPYC. Under 300 MB of heap was live at
either size. The audit takes longest, and with real nodes they set its pace.
