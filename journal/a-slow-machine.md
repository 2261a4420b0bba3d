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
| One trio was a quarter to a half idle throughout | Guests, which failed |

## Load that leaves a trio

In units of one shard's lead, with following at a fifth of that, a node of twelve with 24 shards carries 2.8. An heir carries 3.6, and a node of another trio that led a third shard would carry 3.8.
**So among equal machines nothing can be gained with two shards a node.** With 48 shards the busiest would carry 3.3, and with 96 about 3.1, less what [more shards and more peers cost](more-heirs.md). But rented machines differ twofold in speed, and two slow ones can share a trio.
So the work must go to a node that is known to have room, and not be spread by count.

| Option | Why, or why not |
|---|---|
| Four heirs for every node | [It lost](more-heirs.md), since all nodes pay for the packets all the time |
| Treat the slow node as draining | It copies six replicas, and the planner would give the two extra leads to any nodes, perhaps the same heirs |
| Split all shards | It is for good, and doubling them gains under a tenth |
| Clients avoid a node that leads nothing | Its heirs would gain nothing. A load that picks any node would still meet it |
| A guest: a node with room takes the slow node's place in one shard | Built, and taken out again. It copies one replica, and only three nodes get further peers. The heirs stay followers, so the guest can hand the lead back at once |

The guest is a field of the shard's row, so it outlives the directory's leader. The planner plans as if it were not there, and the guest is put into the result if it still fits. So a drain, a loss or a full disk ends its stay with no rule of their own.
The move is an ordinary change of members, which [the placement model](../tests/models/placement.pml) covers. Release 0.6.0 ignores the field and moves the shard back.

## Guests failed, and were taken out

They are kept in [experiments/guests](../experiments/guests/README.md).

| Run | Outcome |
|---|---|
| Six real nodes on three cores of a busy machine, at 3,600 orders a second | A guest led 4 s after it was chosen, and `verify` passed. The load ran late, so this shows no gain. One guest had looked roomy only while the load was stalled |
| With and without them side by side on a quiet machine, with six nodes and busy processes beside three | Void. At 11,500 orders a second the loads started too late. At 14,500 all cores were over 90% busy, the load lagged by 3 to 4 s, and `verify` ran out of time |
| A fleet of 18 machines, in a drain at the end of its sale | **A cascade of copies across the fleet, though no order was refused.** Some shards moved twice |

My mistake was to take a busy loop for an overloaded one. A drain fills any core, so it made every node in turn look overloaded, and each guest too. Another try should count only refused orders, and bound the guests of the whole cluster.
But that fleet and one of twelve refused no order before any guest came, so they showed no need for one.

The same fleet showed an older fault. A drain made two shards of one node look hot, and the rule that parts them gave one to a slow node nine times in four minutes, since that node led nothing and looked idle.
That rule now skips a node that rests or has given its own shards away, as the others do, and each use makes the node wait four times as long for the next. Only `SickNodeTest` has tried this.

## What is left

- Where a trio has no room, a slow machine's heirs still turn orders away.
- A drain still counts as load. One trio of that fleet handed shards round in its drain, at delays of 90 to 660 ms.
- A node that leads nothing still delays the requests that are sent through it.
