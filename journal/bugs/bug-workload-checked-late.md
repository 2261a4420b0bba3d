# A workload's mistakes showed only in the middle of its run

**Found by** an independent model tester who followed the manual.

**How it showed.** A misspelt fault or replay filter ended a run when its step was due, after orders had been sent. So did a fault's `"share": "5%"`, which the
manual allows. `"count": "40.000"` was read as 40.

**Cause.** `load` passed these bodies on unread, and took any text that Java can parse for a number.

**Fix.** `load` turns a share into a number, and has the simulators' own parsers check faults and settings as it reads the file. Before the first order it asks
the cluster for a list under each replay's filter. A quoted number whose point may mark thousands is refused.

**Tests.** `WorkloadFileTest.aMistakeIsNamed` and `aFaultsShareMayBeAPercentage`; `LoadTest.aReplayThatTheClusterWouldRefuseEndsTheRunBeforeAnyOrder`.

**Cost.** The module `load` now depends on `simulators`.
