# After a restart with both providers down, a backlog was rewritten without pause

**Found by** an independent model tester of the edges, on real processes.

**How it showed.** From the end of their budget, 400,000 waiting orders made three nodes write about 43 MB/s, and were still pending 450 s later.

**Cause.** The news that a step has given up waits for the order's look-up. It was written anew every 0.5 to 1 s, and its five minutes were counted as 400 such rounds, which stretch with the backlog.

**Fix.** The five minutes are elapsed time, and each wait is up to a third of what the news has waited already, and 32 s at most.

**Test.** `RestartInOutageTest.newsThatWaitsForALookUpBacksOff`.

In one run of the tester's script with 150,000 orders, writes peaked at 137 MB/s at the budget's end, and were about 6 MB/s from 90 s later. The orders were stuck 346 s after their budget.

**Cost.** When the providers return after minutes, such an order can take a minute longer to move, and it can get stuck up to 32 s after its five minutes.
