# Two drains never ended if one of the two nodes was dead

**Found by** the project's own seeds (500108), after the fix of bug-drain-blocks-repair.md, which had caused it.

**How it showed.** A group had two draining nodes, and one of them was destroyed. It stayed on two copies for good, while other groups moved.

**Cause.** No move starts that would keep a silent voter, since the new replica's start gate would wait for it. A step replaces dead nodes first, but a draining node is never called lost,
so the step chose the living one and kept the silent one, each time.

**Fix.** A step replaces a silent node first too.

**Test.** `MishapsTest.twoDrainsEndThoughOneOfTheNodesIsDead`. It was not shown on real processes, and no tester has tried the fix. It cost nothing.
