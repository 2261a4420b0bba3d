# Checking a whole sale in bounded memory

A sale leaves 30 million orders, each with about seven answers in the history and four lines in the ledgers. No heap holds that.
[Verifying in parts](verifying-in-parts.md) later removed the second sort and rebuilt the audit.

## Decisions

**Judge one customer at a time.** Keys and lists are a customer's own, so all but two checks need nothing else. Overselling and
the backlog need only sums. Captures and undos name no customer, so ledger lines are sorted on disk twice: by order, and then by
customer. A map from order to customer would save a sort, but grows with the sale. The histories' 64 partitions would hold
470,000 orders each, so they are cut again into slices whose number grows with the evidence.

**Audit first, ledgers second.** A ledger that is older than a status can't bear it out, so honest answers would be flagged. The
price is a follow-up for orders that only a ledger names, and for releases of stock, which no status shows.

**Compare states, not reads.** Of all the answers that show an order alike, only the first answered and the last sent matter for
order in time. So P6 compares a few states in pairs, however often the order was read.

## Measurements

One run each, on a 32-core AMD EPYC shared with other builds and clusters (load average 20 to 58), so times are rough. The
stand-in is a generated history with servers that compute their answers: one order for each customer, all confirmed.

| Version | Cluster | Orders | Heap | Time | CPU | Collector's pauses |
|---|---|---|---|---|---|---|
| Slices parsed whole | stand-in | 1 million | 2 GiB | 45 s | 366 s | 8.0 s |
| The same, profiled | stand-in | 1 million | 8 GiB | 49 s | 373 s | 11.7 s |
| Slices kept as bytes | stand-in | 1 million | 1 GiB | 40 s | 280 s | 4.4 s |
| The same | stand-in | 6 million | 1 GiB | 242 s | 1,336 s | |
| The same | three nodes | 997,200 | 2 GiB | 95 s, 70 in the audit | 348 s | |
| Lists, and few reads by id, sent to the leader | three nodes | 997,200 | 2 GiB | 66 s, 46 in the audit | 384 s | |

The profile was flat, and a larger heap made the pauses longer: parsed slices survived young collections. Kept as bytes, about
400 MB stayed live at 1 million orders and at 6 million. 30 million was not run.

The aim was well under a minute for a million, and it is not met on a real cluster. The first audit listed every customer and also
read every order. Dropping most of those reads and the forwarding saved only a third of its time, so a list seems to cost a node
more than a read. Lists stay, since only they find an order that no answer and no ledger names, such as one made under a refused
key while payment is down.
