# The nodes kept a slow provider overloaded

**Found by** a model, in [a sale on 24 machines](../fleets-of-0.7.0.md#after-the-changes). The warehouse simulator that never caught up (B91) fits the same cause, but no fleet has been run since.

**How it showed.** A region of the warehouse fell behind, and settled a twelfth of its orders for 20 minutes while it was fully busy.

**Cause.** Only 429s lowered the gate's rate. A provider that lets calls queue got up to 30,000 from each node, so they timed out before their turn. It worked on them all the same, and each came back as a look-up and a new call.
The gate then closed, the queue emptied, and the backlog buried the provider again. So it never recovered, even once it was quick enough for the sale.

**Fix.** Each operation has [a congestion window](../congestion-window.md).

**Test.** `QueueingProviderTest`. On real processes, `experiments/queueing-providers/slow_warehouse.py`.

**Cost.** A provider that stays slow by itself after a real overload is held back for one to one and a half minutes.
