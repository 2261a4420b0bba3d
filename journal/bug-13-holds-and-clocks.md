# Holds were judged by the node's own clock

**Found by** a model that read the simulation's excuses, and shown on real processes by an independent model tester.

**How it showed.** A node two minutes behind booked and confirmed on expired holds, and those orders shipped unpaid. One an hour ahead parked good orders, again after each replay. A booking that was sent in time
and took ten seconds executed after a short hold's end.

**Cause.** `expires_at` is a time by the provider's clock, and was compared with the node's time of day. Nothing told the warehouse when a call stops being wanted.

**Fix.** `ProviderClock` takes the `Date` of payment's answers and counts on by steady time. Every comparison with an expiry uses it. A node with no calls for payment probes it twice a minute. A `reserve` or `book`
carries the hold's end as `Execute-Before`, a header, so that an adapter which checks its bodies strictly still takes the call.

**Wrong guesses.**

- Counting on the store's elapsed time, as budgets do. That clock stops while a shard has no leader, which makes a hold look younger than it is. And a hold's life can't be had from `expires_at` without a second reading of the same clock.
- A margin longer than `--call-timeout`. No order with an 8 s hold could confirm, and a request can be later than any time-out. Only the side that executes a call can refuse it in time.

**Tests.** Three in `HoldExpiryTest`, and `ProviderClockTest`. Seeds now have short holds together with stepped clocks, and the excuses for a late booking and for blaming a good hold are gone.

**Cost.** One header on two calls, and two probes a minute from an idle node.

**What is left.** A warehouse that ignores the header can still execute a call that is later than the margin. The order is then stuck with its booking, and a replay pays for it. A node that has had no dated answer since it started has only its own clock.
