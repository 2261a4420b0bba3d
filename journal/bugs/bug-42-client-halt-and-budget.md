# The client halted its caller's JVM, and some requests were outside the memory budget

**Found by** reading the manual and the journal. Each part was first shown by its test.

| Cause | Fix | Test |
|---|---|---|
| The client used the node's loop, which halts the process on any error | A loop can be given a handler. The client ends its open calls without a decision, and its next call starts a new `Session` from the last map. Closing it for good would have left a storefront with `Undecided` for ever | `OrderClientTest` |
| Operators' requests held pages and gathered answers uncounted | Each holds an allowance under its route's name until it is answered | `BudgetTest` |
| Every scrape of `/metrics`, which needs no key, built its own text | Scrapes that come together share one | `BudgetTest` |
| A head was counted only once it was whole. In HTTP/1.1, 16 KiB of tiny fields are thousands of objects | Both protocols count what they have not decoded, and each field as 128 bytes | `PartialHeadTest` |

## `mixed` in bench/stress: still fails

It ran three times with seed 1 and its limits unchanged, on 8 cores of a 32-core machine that others kept at a load of 35 to 72. No node died, and `verify` passed each time.

| Run | Bystanders' orders with no decision | Their slowest request | Longest time with no new connection served | The crowd's, of 300,000 |
|---|---|---|---|---|
| 1 | 661 of 100,510 | 10.9 s | 6.4 s | 57,994 |
| 2 | 2,625 of 106,353 | 12.4 s | 9.8 s | 157,404 |
| 3, with the fix below | 3,027 of 109,036 | 11.1 s | 5.9 s | 137,855 |

**One fault was not the machine's.** A new connection timed out just after the floods had opened thousands. A node accepted 16 in each turn of its loop, and a busy loop has few turns. It now accepts 128
(`SocketsTest`), and none timed out in the third run. A flood of connections can so take more of a turn.

**Is it the product's?** Yes, though a crowded machine makes it far worse. The scenario also failed on 32 cores of its own ([the runs](../memory-budget.md#the-stress)). A fourth run, at a load of 80 to 110, read each loop's time
from the kernel. At the height of the floods a loop ran for 38 to 60% of the time, and waited for a core for another 24 to 36%. No decision came for 4,283 of 112,177 bystanders' orders, the slowest took 18.6 s, and a node served no new connection
for 22.9 s. Shards changed leader 32 times. No node died, and `verify` passed. To pass, three nodes must carry 8,250 orders a second beside the floods, where the manual sizes a node for 700.

**The rest is want of CPU.** A node turns away a shopper's sixth try as readily as a newcomer's first, which `CrowdTest` shows and is expected to fail.

**An attempt that failed.** In a trial build a node remembered the keys that it had turned away, and let their next tries borrow 8 s of the floor. In `CrowdTest`'s load all 10 bystanders then got through. But that crowd tries only once. When it
repeated its tries, as in `mixed` and as the Java client does, none of the 10 got through, with the change or without. Nothing tells the crowd's orders from a bystander's, and no order of admission decides more orders than the nodes can take. The change was not kept.
