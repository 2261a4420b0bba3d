# A new order showed an old outage's attempts, and `next_attempt_at` changed without a version

**Found by** a model tester (B32).

**How it showed.** After a cut between payment's nodes and intake's, an order that was placed after the outage read `attempt: 4`. Two answers of one version differed in `next_attempt_at`.

**Cause.** The ticks of the cut came all at once, and each order was charged with all that intake heard after it was placed. A delayed order gains a version when it blames its provider again, and the clock's next change replaced that version with one of its own.

**Fix.** Intake's copy of the clock keeps the last span that it heard late, and an order is charged only with the part of it for which it was there. A span is late only if its ticks also come faster than time passes, so a wrong clock alone hides no outage. Each change of the clock counts as two versions. So does each late tick: without that, the first fix moved `next_attempt_at` within one version, which the second script showed.

**Tests.** `OutageClocksTest`.

**Cost.** The first part needs cluster version 7.

**What is left.** During the cut, a new order still shows what intake last heard, until the step has been quiet for 10 s. Only the latest late span is kept.
