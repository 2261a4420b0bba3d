# Orders stayed pending long after their retry budget

**Found by** an independent model tester who kept a record of requests, on real processes.

**How it showed.** Payment was down, the budget was 100 s, and one node restarted. At 160 s, 139 of the 270 orders that were older than 115 s still read `pending`. With no node fault and one item that kept failing, 1,453 of 1,981 did.

**Cause.** Only the calls at the head of a queue were looked at, and memory holds 2,048 of those, or 256 under a new leader. Retries wait by when they are due and not by age. In an outage the head makes way only as its own calls spend their budgets.

**Fix.** While calls are known to be hopeless, the rest of each queue of retries is swept from the store, 256 rows at a time, with a second between passes.

**Test.** `RetryBudgetTest.anOrderBehindYoungerOnesIsParkedOnTimeAfterAChangeOfLeader`. Both scripts then left no order late on real processes, in one run each.

**The sweep's speed (K54).** At 2,560 rows a second, an order behind 100,000 retries was 40 s late. Sweeping at full speed would take CPU from accepts, and an index by age costs two more writes for each retry.
But a node is mostly idle in an outage. So the sweep now reads eight times as many rows while the node has headroom for upkeep. `RetryBudgetTest.anOrderBehindThousandsOfRetriesIsParkedOnTime` failed before.

**Cost.** Up to 20,000 rows are read a second for each such queue in an outage. By that sum an order behind 100,000 retries is 5 s late, or 40 s on a node that is over 68% busy. Neither was run on real processes.
