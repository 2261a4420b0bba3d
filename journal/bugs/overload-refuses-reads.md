# An overload of orders got their owners' reads refused

**Found by** a model, while it timed [the request queue](../request-queue.md). Release 0.6.0 did not have it.

**How it showed.** Three nodes with a third of a core each were offered 10,000 orders a second. They went on taking more than they could serve, and reads took 13.7 s with their retries, where they had taken 3.4.

**Cause.** `Admission` did not feel the lag of the reads' lane, and its reserve ended only at a lag that the queue never reaches.

**Fix.** A third of the reads' lag brakes new orders, and a read that has waited for 1.25 s ends the reserve. `OwnersReads` leaves out reads that the orders can't account for, so a crowd of reads keeps no order out.

**Test.** `ReadsBeforeOrdersTest`.

**Cost.** Overloaded nodes accepted 0.83 to 1.06 times as many orders. [The journal](../request-queue.md#on-real-processes) has every run, and what is left.
