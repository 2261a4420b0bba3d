# A slow machine and its heirs

## The problem

The tail of [every fleet](where-the-time-goes.md) has come from one or two slow machines. A slow node's shards can go only to the two other nodes of its trio.

The logs of one more fleet of twelve one-core machines, at commit 5ade5eb0 with an outage of payment, showed that most of the harm came earlier, from the hand-overs themselves.

| What the logs showed | What was done |
|---|---|
| A shard went to one heir, and from there to the other within 0.1 to 4 s | [The second heir needs a reason](busy-is-not-sick.md#what-counts-as-work) |
| A slow node took shards back long before its rest was over, once just as the drain began | It remembers what overloaded it, as that entry says |
| Heirs handed a shard on at delays of 70 to 115 ms, and took it back within half a minute | A queue must last for 5 s, unless the same work takes the node twice as long as a peer |
| A slow node refused half of its orders for two minutes. Its peers refused none, but their drains kept them too busy to count as heirs | A node that refuses gives a shard to a peer that doesn't, however busy, if by their prices and counts that peer can serve more |
| One trio was a quarter to a half idle throughout | Guests |

## Load that leaves a trio

In units of one shard's lead, with following at a fifth of that, a node of twelve with 24 shards carries 2.8. An heir carries 3.6, and a node of another trio that led a third shard would carry 3.8.
**So among equal machines nothing can be gained with two shards a node.** With 48 shards the busiest would carry 3.3, and with 96 about 3.1, less what [more shards and more peers cost](more-heirs.md). But rented machines differ twofold in speed, and two slow ones can share a trio.
So the work must go to a node that is known to have room, and not be spread by count.

| Option | Why, or why not |
|---|---|
| Four heirs for every node | [It lost](more-heirs.md), since all nodes pay for the packets all the time |
| Treat the slow node as draining | It copies six replicas, and the planner would give the two extra leads to any nodes, perhaps the same heirs |
| Split all shards | It is for good, and gains a tenth at most |
| Clients avoid a node that leads nothing | Its heirs would gain nothing. A load that picks any node would still meet it |
| **A guest: a node with room takes the slow node's place in one shard** (`Guests`) | Chosen. It copies one replica, and only three nodes get further peers. The heirs stay followers, so the guest can hand the lead back at once |

The guest is a field of the shard's row, so it outlives the directory's leader. The planner plans as if it were not there, and the guest is put into the result if it still fits. So a drain, a loss or a full disk ends its stay with no rule of their own.
The move is an ordinary change of members, which [the placement model](../tests/models/placement.pml) covers. Release 0.6.0 ignores the field and moves the shard back.

## Measurements

Six real nodes shared three cores of a busy machine, at 3,600 orders a second. The slow node and its heirs shared one of them with a busy process. The first guest was chosen about 30 s after that process began, led 4 s later, and `verify` passed.
The load ran late, so that run shows only that the parts work together. It also showed a guest that had looked roomy only while the load was stalled, and that passed one of its own shards on.

## What is left

- A copy in a sale goes at a twentieth of the idle rate. A shard with a week of orders would take about an hour.
- Where no node has room for a whole shard, the heirs still turn orders away.
- A node that leads nothing still delays the requests that are sent through it.
- Clusters with services on nodes of their own get no guests.
- No fleet has run these rules.
