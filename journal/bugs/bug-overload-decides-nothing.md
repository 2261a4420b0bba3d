# K49 and K50: overloaded or cold nodes left orders undecided

**Found by** models that measured [faults at the peak](../piled-groups.md) and [a power cut](../power-cut-under-load.md).

**How it showed.** A hot shard, overload and a restart of all nodes left 569, 15,279 and 137,079 orders neither accepted nor refused.

**Cause.** An overloaded node had only the answer `overloaded`, which decides nothing.

**A fix that was undone.** Commit 9c1f63b3 refused an order's last try with `too_busy`. Its answers were true, but a restart under load then lost more orders and left no fewer undecided.
[Refusing orders under overload](../refusing-under-overload.md) has the runs.

**What was done instead.** A try that is shed now [says that it placed nothing](../steady-admission.md#saying-that-nothing-was-placed). `CrowdTest` passes, and [some orders still end in doubt](../spikes-measured.md) on real nodes.
