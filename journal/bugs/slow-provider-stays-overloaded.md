# The nodes kept a slow provider overloaded

**Found by** a model, in [a sale on 24 machines](../fleets-of-0.7.0.md#after-the-changes). The warehouse simulator that never caught up (B91) fits the same cause, but no fleet has been run since.

**How it showed.** A region of the warehouse fell behind, and settled a twelfth of its orders for 20 minutes while it was fully busy.

**Cause.** Only 429s lowered the gate's rate. A provider that lets calls queue got up to 30,000 from each node, so they timed out before their turn. It worked on them all the same, and each came back as a look-up and a new call.
The gate then closed, the queue emptied, and the backlog buried the provider again. So it never recovered, even once it was quick enough for the sale.

**Fix.** Each operation has [a congestion window](../congestion-window.md).

**Test.** `QueueingProviderTest`. On real processes, `experiments/queueing-providers/slow_warehouse.py`.

**Cost.** A provider that stays slow by itself after a real overload is held back for one to one and a half minutes.

## The window starved a provider that was slow and uneven

**Found by** a model tester, with `slow_provider_is_starved.py` in `experiments/finds/0.7.0/door`. Authorizations took 5 to 8 s at random, with no queue, and got 0.4 calls a second instead of 5 for 30 to 60 s at a time.

**Cause.** Noise in the quickest of three answers passed for a gradual rise. So did any burst, whose answers arrive quickest first, and the limit's own end releases a burst.

**Fix.** A rise must also be four times the *unevenness*, which is the mean distance of a latency from that of the newest answered call. A queue answers in order, so it adds hardly any. While a limit's target is rising, the plain rise still counts.
In the model, with a rush of 100 and then 1 to 50 orders a second for 900 s, the longest wait for a permit fell from between 54 and 590 s to 5 ms in nine of ten runs. In the tenth, at one order a second, it was 17 s.

**What failed.** A limit that begins only once calls time out came too late for four cases of `QueueingProviderTest`. Asking for six times the unevenness under a limit too let a real queue grow to over 40 s.

**Test.** `QueueingProviderTest.oneThatIsSlowAndUnevenIsNotHeldBack`, and `oneThatIsUnevenAndAlsoQueuesIsHeldBack` for the other side.

**Cost.** The first overload of an uneven provider is noticed later. With a spread of 3 s and 300 orders a second, 4,092 calls timed out in 240 s instead of 2,095, and it answered 91% of its speed instead of 93%. With a spread of 5 s, 7,423 timed out instead of 4,317.

**Left.** A provider that takes 4 to 9 s right after a real overload was still held back after 517 and 591 s, in two runs of 600 s. `theLimitEndsIfTheProviderStaysUnevenAfterItsQueueHasGone` is expected to fail.
