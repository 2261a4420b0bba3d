# Past the retry budget, the gate stopped asking the health check

**Found by** a model developer, by reading. It was then reproduced on the gate's model, and has not been shown on real processes.

**How it showed.** An outage outlasted the budget, and ended while most waiting orders failed by themselves. The operation counted as down until a probe happened to be of a sound order, and sound orders could get stuck meanwhile.

**Cause.** A probe that decides whether an order gets stuck must be a real call, so it was never a health check. In a long outage every probe is such a one.

**Fix.** Every third of those probes has a check sent beside it.

**Test.** `OutageTest.endsByItsHealthCheckWhileProbesAreHastened`.

**Cost.** About one more request in three seconds from each node, for an operation whose orders are getting stuck.
