# Passes added orders to a full backlog

**Found by** a model that compared the manual's pages (B97).

**Cause.** Timeouts waited for room in the backlog, but passes did not. So pre-orders that were released in an outage could fill it many times over.

**Fix.** Such a pass gets 503, and decides nothing. In its wait's last ten minutes it is taken all the same, since the timeout could cancel an order that somebody has approved.

**Test.** `HeldUpWaitsTest.aPassAddsNoOrderToAFullBacklogUnlessItsTimeIsNearlyUp`.

**Cost.** A service that passes waits must keep asking while the backlog is full. New cards, wakes and cancellations are never put off. It needs cluster version 7.
