# Every start is gated

All three Raft libraries [that we tried](microraft.md) lost committed entries when a replica came back with an empty or old disk:
A and B commit, A stops, B returns without the entry and elects C. A node can't tell that its disk is old, so each replica asks
both peers at every start. [docs/cluster.md](../docs/cluster.md) gives the rule.

The price is that a restart while a peer is away blocks that store. Giving an empty disk a new identity would have avoided some
of that, but it does nothing for an old disk and needs a change of membership. With the gate, both come back under the same node
number and command.

## The model

[tests/models/start-gate.pml](../tests/models/start-gate.pml) has three nodes, logs of two entries, restarts with any earlier disk, and one
message that can be delayed and repeated at will. It checks that no committed entry is lost, that no term has two leaders, and
that somebody can be elected.

| Rule | Terms, restarts | Spin |
|---|---|---|
| No gate | 2, 2 | Loses a committed entry |
| No floor | 2, 2 | Loses a committed entry |
| The vote is not spent | 2, 2 | Two leaderships in a term |
| No tickets, so a dead life's messages still count | 2, 2 | Two leaderships in a term |
| The floor is never lowered | 2, 2 | Nobody can be elected |
| The whole rule | 2, 2 | Holds in all 35 million states |
| The whole rule | 3, 1 | Holds in all 22 million states |
| The whole rule | 3, 2 | Stopped unfinished at 183 million states, with no violation |
| With [the commit's mark](bugs/bug-restore-revives-a-dropped-write.md) | 2, 2 and 3, 1 | Holds in all 53 and 31 million states |
| A mark that no commit moves, or one that drops entries of later terms | 2, 2 | Loses a committed entry |

## Cold starts in the model

A gate may open in a later term than any that it heard of, to depose a leader or by a leap. That model now lets it open in any later term, and with 2 terms and 2 restarts the rule holds in all 36 million states.

[tests/models/cold-start.pml](../tests/models/cold-start.pml) has the conditions as the code has them, and lets any number of disks go back. It has no late messages and no changes of members, and its leap is 3.

| Restarts, elections, entries | Spin |
|---|---|
| 2, 2, 3 | Holds in all 37 million states |
| 2, 2, 4 | Stopped unfinished at 46 million states, in an earlier form of the model, with no violation |
| All nodes restored at once, 3, 4 | Holds in all 13 million states |

Each of its six parts is needed. A second restore after a cold start takes four restarts, which is beyond these bounds and is left to `ColdStartTest`.

## What changed from the first rule

- **The floor can go down.** At first a replica kept the highest position that it was told. That may be an uncommitted entry
  on one peer. If the peer then loses its disk the entry exists nowhere, and the replica with the best log may never stand. Now
  a replica below its floor keeps asking and takes each peer's lowest answer. Any one answer covers all that it forgot.
- **Tickets, not connections.** The first rule had peers drop the asker's older connections, but our network promises no order.
  Lives can't be numbered either, since the counter would be on the lost disk. So a peer answers each new life with a random
  ticket and hears only messages that show it.
- **No rejoining blank.** A leader that believes a follower holds more than it does lowers its match index, which is always safe.

## In the simulation

The real code ran 3,000 seeds of 40 faults each, with wiped and restored disks among them, and 18,555 snapshots were installed.
No seed failed. With the floor taken out of the code, 80 of the first 200 seeds fail.

The model and the simulation both lose one disk at a time. If a second goes before the first replica is ready, a commit that only
those two held is gone, and the store goes on without it.
