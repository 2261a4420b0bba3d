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
- A node that was only cut off for more than 4 s must be promoted before it counts again, which takes both other voters. If one of them dies just as the cut heals, the shard waited for that one. Before, it would have gone on. [Cluster version 7 mends that](absent-voters-return.md).
- Each restart of a node costs its groups three changes of members, and each holds the group's writes for one round trip.
- Shards have two copies for up to an hour while a zone is down. The alarm `copy_missing` stands meanwhile, and a drain of the zone ends the wait.

### Can the second of those be removed?

The shard waits only if the first node was cut off or frozen. One that has restarted needs both of its peers, as it did in release 0.5.0. Release 0.6.0 built none of these ways, and [the second has been built since](absent-voters-return.md).

| Option | What stands in its way |
|---|---|
| Keep the silent node a voter, and let gates ask the stand-in in its place | It loses an order. The node returns, commits with one peer and falls silent again, and that peer starts on an old disk. `check.sh stand-in` shows this in 27,000 states, and the same search holds without the shortcut |
| The same, but a peer ignores the returned node until the stand-in or the other peer has recorded its return | It should be safe, and saves the changes of members. But it is a new rule of the gate, with a record that must outlast restarts and lost disks on two nodes. It needs a model of its own |
| Make the stand-in a voter that gets data only once a second voter is silent | Raft allows it, and the shard would open after one copy even if neither node returns. But a voter without a log can't vouch for a start, so every restart beside it would be a cold one. `gone`, the hold and the alarms also take a voter for a copy |
| Give stand-ins only for a node whose port refuses connections | It has no price, since that node has restarted anyway. But a lost zone refuses nothing, and that is the case that stand-ins are for |

The trade as it stands is a wait in a rare double fault, which ends when the second node is started on any folder, for no wait when a node is restarted while a zone is away.

## On real processes

`larkspur chaos --nodes 6 --machines 6 --zones 3 --seed 1 --rate 100 --faults lose-zone` ran once, on three busy cores. A zone of two nodes was cut off, and 7 s later a node of another zone was killed and started.
Every group had a stand-in by then. The longest stall of a shard was 5.4 s, which ended before the zone was back. No snapshot was fetched, and `verify` passed.

A first run with `--nodes 8 --machines 4` showed a stall of only 1.6 s, and proved nothing about stand-ins. Its lost zone was one machine, which had been rebuilt after `chaos`'s 8 s.

## Two seeds in which no group elected again

Seeds 9727238, at commit 5fd83984, and 9730687, at 08bf21ac, never came to rest, so their orders were not judged. In both, a founder was destroyed, its groups went on with two voters and a learner, and one of those two voters was destroyed as well.
The simulated operator started both on empty folders, and each then held the other in `Inquiry`.

Both storms go beyond the promise of one lost disk at a time, since `LostDisks` takes a disk for made good once the groups have left its node. I kept that. Two voters commit nothing without each other, so the one that is left has everything,
and the checkers may still ask for every order. The two waits had different causes.

| Seed | Why it waited | Whose fault | Mend |
|---|---|---|---|
| 9727238 | The leader had committed the first founder's removal, and died before it told the other voter. That one had stored the entry, and so had committed it, but noted this only for its next start. It went on naming the old three voters, of which two were empty | The system's. It could safely go on, and would have after a restart of the survivor | The follower takes the membership for committed once its log is synced. `membership.pml` asserts that as STORED, and fails if three voters may say so too |
| 9730687 | The first founder had been added again, as the learner. The survivor can't know that the other voter did not promote it and move the group away, which `HoldTest` shows to be possible | The simulation's. The wait is right, `/readyz` names the runbook's step, and the simulated operator never took it | That operator now takes the step, but only when two nodes that it has rebuilt are both on hold |

With the operator's word added to the two old commits, both seeds came to rest and passed every check. My earlier guess, that the surviving maps lacked the removal, was half of the first cause.
`HoldTest.emptyNodesGoOnThoughTheSurvivorWasNeverToldThatTheRemovalHadCommitted` fails without the first mend, and `LostDisksTest.twoEmptyNodesGoOnAtAnOperatorsWord` plays the second.

## A fork beside a stand-in

In seed 10018838 a node fell silent while its shard was getting ready to split. The directory asks for a split only with all replicas in place, but the stand-in came between that and the fork.
The child inherited it as a learner. A stand-in gets no rows and so makes no child, and the map names a child only once it runs. After a power cut the child's two voters waited for the stand-in for good, and the parent waited for the child.

A leader now gives the split up for the moment if its group has a learner. That only narrows when a fork may happen, so the models stand. `SplitTest.aShardThatGetsAStandInWithinItsSplitDoesNotFork` plays it.
