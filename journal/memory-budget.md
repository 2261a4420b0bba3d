# One budget for what clients make a node hold

## The problem

Requests were bounded by count, and a page by its number of orders. On three nodes of ec5ea85 with the default heap, one token sent each node 1,000 lists
of 100 orders of 30 KB, and another 100,000 lists of ordinary orders. Two nodes ran out of heap, and 23 of 43 requests by other customers failed.

## What was chosen

- `MemoryBudget` is a quarter of the heap, and a customer may hold an eighth of what is free. A fixed share would let eight customers take everything.
- Customers are counted in a count-min sketch of two rows, so a request costs a few additions and no allocation. With one row, one customer in 1,024
  would be refused along with a flooder.
- Memory alone doesn't bound the loop's time, since an answer that leaves frees its bytes for the next. `ReadRate` limits large answers where they are made,
  at the shard's leader, which also bounds what travels to other nodes. It counts bytes and not time, so that a seed repeats.
- A page ends at 256 KiB of baskets. The basket is the same on the nodes and in the archive, so both stop by one rule and no message needed a new field.

None of the alternatives was built, and the sizes charged for a request's objects are estimates.

## What failed

With only those, no node died and 57 of 58 other requests succeeded, but the slowest took 5.8 s, on a busy machine. A connection was read for 1 MiB in a
turn, which can be tens of thousands of repeated HTTP/2 requests. A turn now also ends after the buffer that holds its thousandth request.
