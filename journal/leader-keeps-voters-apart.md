# The leader keeps its voters apart

## The problem

The directory gives each group a target on three machines, and the group's leader walks there one voter at a time. The target can change at any step, from a map that doesn't show that step yet.
The voters are then a mix of two targets, each of which is sound, and [two of three can be on one machine](bugs/two-voters-on-one-machine.md).

## Options

| Option | Why it was or wasn't taken |
|---|---|
| The directory gives no stand-in while a move may be under way | A zone's outage would find every moving shard without one. A repair changes the target in mid-move too, and can't wait |
| Remove first a voter that is not in the home | It mends the case that was seen, and not the promotion beside an old replica |
| Refuse a step after which one machine has a majority | A group that is already crowded could never leave: two voters on each of two machines allow no removal |
| **Refuse a step that raises the number of machines that the voters lack** | Built. Two voters should have two machines, and three or four should have three. While none is lacking, no machine has a majority |

Zones have the same rule, but may lack as many as the group's home does, since a cluster can have fewer than three. A cluster that an earlier release founded on two machines is exempt from the rule for machines.

## What a refusal needs

A refusal alone makes groups hang, which `placement.pml` shows with `NO_BETTER_LEARNER`. Two voters may have a learner that shares a machine with one of them. A target on three machines always has a node on a machine that two voters lack, so the leader swaps its learner for that one.

A target on fewer than three machines may be out of reach. It arises when a node is declared gone, or when a node comes back on another machine. `Mover` used to wait for a group to reach its target before it gave the next, and now treats such a target as in need of repair.

The rule says nothing of how stand-ins are chosen, or whether there are any.

## A move within a machine or a zone

With three machines or zones, a new replica is where the old one is. No order of single steps outlasts every loss.

| Way from A, B and the old replica to A, B and the new one | The loss that closes the shard |
|---|---|
| Through four voters | That of the old and the new replica |
| Through two voters | That of A, or that of B |
| Through a node elsewhere | None, but there may be no such node, and everything is copied twice |
| **Through a joint change** | None. Built |

A joint quorum is a majority of the three before and of the three after. That is any three of the four, or A and B. So a membership of four voters may name that *pair*, and all else about the group stays as it is: gates ask the same peers, and the next step is an ordinary removal.
Two rules come with it. Neither of the pair may leave next, since the other two would then be a quorum that misses the pair. And the old and the new replica can't vouch for a start, since the pair may have committed without them.

MicroRaft counts plain majorities. A node of the pair shows it a fifth voter, which votes and acknowledges when both of the pair have. Counting the partner twice would be simpler, but the partner and the old replica could then commit before the leader's own sync.

`check.sh joint` plays it in `membership.pml`, with four nodes and two terms.

| Changes | Lost disks | States | Result |
|---|---|---|---|
| 2, and one of the pair may leave | None | 53,351 | Two leaders in a term |
| 2 | None | 175,843 | Holds |
| 1 | One | 711,343 | Holds |
| 2 | One | 8.6 million, as hashes | Holds |
