# Are a request's layers its cost?

## The problem

Outside the engine and the rules an order cost about 95 µs, against a budget of 46. [The last try](shorter-reads.md) had made only local changes. The guess was that a read's ten layers and thirty objects were the cost,
and that a second path from the route to the slot would remove it.

Whole runs differ by more than any such change. So [builds ran side by side](../experiments/side-by-side/README.md) on one core, as lone nodes at 1,300 orders a second with three reads each. An order cost 105 to 140 µs there.

## The direct read gains almost nothing

A prototype took each read from its route to the store in one object. It had no `Request`, `Reply`, routing, queue or failover, and so is the most that a real one could gain.

| µs an order, in the last six spans of 10 s | | | | | | |
|---|---|---|---|---|---|---|
| With the layers | 137.8 | 129.4 | 122.5 | 117.0 | 111.2 | 104.3 |
| Direct | 134.6 | 127.2 | 122.2 | 117.5 | 112.1 | 104.9 |

It still made the `Order` message, which has 0.8% of the profile. The layers run back to back on objects that were just made, and are nearly free. The time goes to first touches: the slot or row, the basket,
the socket's buffer, and everything again after the wait for a majority. A read also runs rules, for expired holds, erasure and the archive, which a second path would have had to repeat. It was not built.

## What was changed

Together these saved 3.5 to 8 µs in the nine warm spans of one run, or 4%. Shares are of the loop's profile in that run.

| Change | By itself |
|---|---|
| A head that leaves HPACK's table alone is decoded from an array, and Netty is asked once what each index means | From 3.0% to 2.2% |
| An answer goes from the JSON's buffer to the socket's without a third one | 0.25% |
| The answer no longer fetches the request's kind, its headers and the customer's id, which have left the cache by then | Those misses had 1.6% of an earlier profile |
| Requests, admission and metrics share one reading of the clock for each batch | Not timed |
| An order's weight is its basket's size, and not its whole encoding | That had 0.5% |

## What failed

`OrderJson` has 5.8% of the profile, and much of that showed in the check for escapes and in Jackson's digits. Copying strings word by word, writing digits without a table and writing times in place left it at 5.9%.
The samples only moved to the next instruction that touched the same memory. Those changes were taken out again.

Followers' applying has 2.9 µs an order, nearly all of it the look-up in the rows' table. Entries are already encoded once, and are not parsed on their way, so nothing was left to remove there.

**The budget is missed.** What remains is spread over hundreds of methods, or is paid for each tick. [Longer ticks](one-tick-a-request.md) save 10 µs between 12 and 20 ms, which is more than all of the above.
