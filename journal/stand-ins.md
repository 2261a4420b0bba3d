# A silent node gets a stand-in, and a zone is awaited

## The problem

Two faults of whole zones pulled in opposite directions.

- After 60 s the planner rebuilt a lost zone's replicas on the other two, and moved them back when it returned. With a week of orders that is 454 GB each way, while a third of the cores are gone.
- Waiting longer was worse. A replica that starts [asks both peers](start-gate.md), so while a zone was away, any restart closed that node's shards until the zone was back.

## Options

| Option | Why it was or wasn't taken |
|---|---|
| A longer `repair-after` | It stops the copying, and lengthens the time in which one eviction closes shards |
| Let the dead voter leave without a successor | Release 0.4.0 did, and [lost an order](third-member.md) |
| Five members, of which two hold no data | No change of members is needed in a fault. But every commit would need three answers, and each node would have twice the peers all the time |
| A stand-in that votes, and stores only the log | A shard would survive a second death. Every entry would go to a new peer at the worst time, and a replica with a log and no rows must be able to lead. Not built |
| **A learner that is sent no data** | Built. [It already is the third witness](third-member.md) in the first moments of a repair, so no rule of replication changes |

## The design

The directory gives a group the target of its two live voters and a stand-in, and keeps the old target as the group's *home* (`StandIns`). The group's leader then does what it does in a repair:
it swaps the silent voter for a learner in one step, and only if it can't hear that voter itself. A learner outside the home gets heartbeats without entries, which carry the epochs.
A node in the home keeps its replica. When it is heard again the target goes back, and it is added as a learner, catches up and is promoted.

I first meant to leave the target alone, and to name the stand-in beside it. But the map's record of who may have joined or left, on which `gone` and `drained` rest, follows the target. Changing the target gets all of that unchanged.

The heartbeat has the commit index 0. A dropped learner may have an old tail in its log, and a heartbeat that matches every log must not commit that.

A node's silence counts a sixtieth while its zone is down (`RollCall`). My first rule was a longer limit for such nodes. But a zone ceases to be down when half of it is back, so the other half would have been lost at once.
A slower clock also passes to the directory's next leader with the silences that it already inherits, and that leader changes just when the zone returns.

One machine is never a zone that is down, whatever its size, since a single machine is more often broken than cut off.

## The model

`tests/models/check.sh stand-in` plays `membership.pml` with a fourth node that gets no entries, and a voter that keeps its log while it is out. Beside the usual promises it checks that all others can restart and elect a leader while that voter stays silent.

| Changes, writes | Faults | States | Result |
|---|---|---|---|
| None, so no stand-in | None | 14 | Nobody can be elected |
| 1, 0 | A restart | 0.19 million | Holds |
| 1, 1 | A lost disk, of a voter that stays or of the stand-in | 6.7 million | Holds |
| 3, 0, so that the voter comes back | A lost disk, of the first leader or of the stand-in | 25 million | Holds |

## The price

- A restart in the first 4 s of a peer's silence still waits for that peer. So does any restart in a cluster of three machines.
- A node that was only cut off for more than 4 s must be promoted before it counts again, which takes both other voters. If one of them dies just as the cut heals, the shard waits for that one. Before, it would have gone on.
- Each restart of a node costs its groups three changes of members, and each holds the group's writes for one round trip.
- Shards have two copies for up to an hour while a zone is down. The alarm `copy_missing` stands meanwhile, and a drain of the zone ends the wait.

## On real processes

`larkspur chaos --nodes 6 --machines 6 --zones 3 --seed 1 --rate 100 --faults lose-zone` ran once, on three busy cores. A zone of two nodes was cut off, and 7 s later a node of another zone was killed and started.
Every group had a stand-in by then. The longest stall of a shard was 5.4 s, which ended before the zone was back. No snapshot was fetched, and `verify` passed.

A first run with `--nodes 8 --machines 4` showed a stall of only 1.6 s, and proved nothing about stand-ins. Its lost zone was one machine, which had been rebuilt after `chaos`'s 8 s.

## An open seed

Seed 9727238 never comes to rest at commit 5fd83984. Founder 0 is destroyed, and node 3 becomes the stand-in of every group. Founder 1 leads the directory, and is destroyed in the instant in which its map shows the last of those changes.
The simulated operator starts both on empty folders, and no group gets a leader again. The run stopped before its orders were judged.

Five groups had first added the stand-in beside three voters, and removed node 0 two seconds later. At the end, node 0 still takes the earlier membership for the committed one in at least one of them.
My guess, not checked, is that the surviving maps lack the removal, so that nodes 0 and 1 hold each other in `Inquiry`. `IdentityTest` has that case for a repair, which removes and adds in one step.
The simulation also counts a lost disk as made good once the groups have left its node, which with a stand-in is before any copy exists. So this is a second lost disk before the first is rebuilt, where the manual allows a wait for an operator.

Seed 9730687 does the same at 08bf21ac. Founder 2 is destroyed, the directory goes on with voters 0 and 1 and a learner, and founder 1 is destroyed twelve seconds later. Both start on empty folders, and the directory never gets a leader again.
