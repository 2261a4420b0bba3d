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

## The stress

`bench/stress/run.py` floods three nodes with the default heap, while bystanders place 750 ordinary orders a second. A scenario passes if no node dies, every bystander is served
within 5 s, a new connection is served within 5 s, every order that the scenario requires is accepted, and `verify` passes. All runs used seed 1. **No node died in any, and every `verify` that ran passed.**

| Scenario | 32 cores, last run | Guests of 8 cores, which also ran the floods |
|---|---|---|
| `backlog` | Passed. The slowest bystander took 0.15 s | Passed three times of six. In the others 228 to 1,341 of the 8,000 large orders got no decision, and the load itself ran 2 to 4 s late |
| `dropped` | Not run alone | Passed three times of six. In the others 1 to 133 of the 4,000 large orders got no decision |
| `dropped-peer-down` | Passed, 0.25 s | Failed twice, with 109 and 49 large orders undecided |
| `lists` | Not run | Passed twice |
| `idle` | Passed, 0.13 s | Passed once and failed once, before the fix below |
| `mixed` | **Failed.** Three of 91,577 bystanders' orders got no decision, the slowest took 9.1 s, and a new connection waited 6.5 s | Failed, at 13.9 s |

I first blamed the failures on the guests on polling, and then on the longer reserve. Runs with each switched off failed too, so it was neither.

`mixed` offers eleven times the usual orders to nodes that are a minute old, beside every flood and three outages. It found these faults:

| Fault | Fix | The slowest bystander afterwards |
|---|---|---|
| At first | | 8.9 s |
| Past its limit the server closed the connection that held most, which was the storefront's. Checking a flooder's token cost more than refusing it | Close the one most in arrears, and remember the last token | 10.0 s, with a profiler attached |
| A second's lag refused orders, and `Retry-After` made that many seconds | Wait out three seconds | 9.1 s |
| `Retry-After` grew even when a tenth of orders was refused | Let it grow only while most are | 1.9 s in one run, which was stopped before `verify`, and 9.1 s in the next |

So the good run was luck. The crowd's orders look just like the bystanders', so a node that is short of CPU refuses both, and the scenario passes only if the nodes can carry all of it.
They nearly can: 2.7% of the crowd got no decision.

`idle` failed twice with a wait of about 6 s. Only a connection that had been quiet for a whole second could be closed to make room, and the flood opens its connections again every
two seconds. One that has never sent a byte may now be closed at once, oldest first.
