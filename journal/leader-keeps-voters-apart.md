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
