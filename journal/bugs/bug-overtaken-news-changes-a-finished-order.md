# Overtaken news changed a finished order, so its version fell after a restore

**Found by** seeds 9016267 and 9008852. It has been shown in the simulation and on the rules alone.

**How it showed.** A charged order read version 6, and after a restore version 5.

**Cause.** The news of its reservation had been overtaken, because intake's rule failed on it, and came after the order had finished. It added a line to the history, and so a version. The backup was from between the two.
A finished order is not looked at after a restore, so its version does not leap. A slow link between `--service-nodes` can do the same.

**Fix.** When an order settles, its history gets the successes that later outcomes imply. News of an authorization or a reservation no longer changes a settled order.

**Cost.** A cancelled order's history lacks a reservation whose news came only after its void, and which no later step's outcome implies.

**Test.** `IntakeTest.aFinishedOrderIsNotChangedByNewsThatWasOvertaken`.
