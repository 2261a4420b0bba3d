# K49 and K50: overloaded or cold nodes left orders undecided

**Found by** models that measured [faults at the peak](../piled-groups.md) and [a power cut](../power-cut-under-load.md).

**How it showed.** A hot shard, overload and a restart of all nodes left 569, 15,279 and 137,079 orders neither accepted nor refused.

**Cause.** An overloaded node had only the answer `overloaded`, which decides nothing.

**Fix, in part.** An order with `Last-Try: true` is accepted, found, or refused with `too_busy`, as far as the node has time. The Java client sends that before it gives up.
[Refusing orders under overload](../refusing-under-overload.md) has the runs, the cost, and what is still open.

**Tests.** `LastTryTest` and `OrderClientTest.anOrderThatAnOverloadedLeaderKeepsTurningAwayEndsRefused` fail without it. The former also fails if the refusal is not fenced, or is given by a shard that may be an old copy.
