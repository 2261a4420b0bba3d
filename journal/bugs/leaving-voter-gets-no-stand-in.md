# A silent voter that was leaving got no stand-in

**Found by** a model tester, on real processes. It is the second case of B65.

**How it showed.** A node was drained, and its zone died 2 s later, with the node that was to take its replicas. Those shards got no stand-in, and closed when another of their nodes restarted.

**Cause.** The directory gave a stand-in only for a voter that the target still named, and took it for granted that a leaving voter's successor would take its place. It also gave none for a draining node that had any successor in its goal,
although that node's groups waited for their turns to move for up to `repair-after`.

**Fix.** A silent voter gets a stand-in unless a node that answers is about to have its place. The stand-ins ask `Mover` whether it would begin that repair now, and no longer guess at it. A draining node that is silent is repaired at once, without turns.

**Tests.** `StandInGapsTest.aNodeRestartsAfterAZoneHasDiedInWhichItsGroupWasMoving` was an expected failure. `DeathInADrainTest` has the draining node.

**Cost.** If a draining node is down for over 3 s, all its remaining moves begin together. Each receiver still fetches one snapshot at a time.
