# A proxy's error page set the clock by which holds end

**Found by** an independent model tester who attacked the fix of bug 13, which had caused it.

**How it showed.** Payment went down behind a proxy whose clock was an hour behind. Six of six orders were booked after their hold's end, and shipped unpaid.

**Cause.** `ProviderClock` took the `Date` of any answer. It is the mistake of [bug 1](bug-01-refusal-after-execution.md) again: a proxy can speak in the provider's place.

**Fix.** Only a 200 without `Age` sets the time, and probes ask not to be served from a cache. Ignoring errors altogether would leave a node that starts in an outage with only its own
clock. So until the provider has answered, the later of the two counts, since sticking an order is better than shipping it unpaid.

**Test.** Three cases of `ProviderClockTest`, which fail without the fix.

**Cost.** A node whose clock is ahead, and which starts while payment is down, may give a hold up early.

**Two more, from another model tester.** All regions set one pair of bounds, so one region's wrong clock stuck 38 of another's 98 orders. And a node that started while payment was
silent went by its own clock. [Both are fixed](bug-13-holds-and-clocks.md#regions-and-a-node-that-has-not-heard-payment).
