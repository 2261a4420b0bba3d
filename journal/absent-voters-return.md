# An absent voter counts again at the stand-in's word

## The problem

[A stand-in](stand-ins.md) lets two nodes restart while the third is silent, because the third has left the group. Two faults that a shard outlasted before then closed it.

- The silent node returns after a second has died (B79).
- All nodes stop, and all but the stand-in start again (B65, third case).

Below, A and B are the voters that stay, C is the silent one, and S is the stand-in.

## Three designs on the same faults

[The experiment](../experiments/stand-ins/README.md) plays one shard on six nodes in three zones, once for each cell. C is frozen for 7 s first. The figures are simulated seconds until the shard has a leader, and *closed* means none in 30 s.

| Then | No stand-ins | Stand-ins | **Stand-ins with returns** |
|---|---|---|---|
| B restarts | Closed | 0.2 | 0.2 |
| B restarts, and the rest of C's zone is down too | Closed | 0.2 | 0.2 |
| All lose power, and C stays off | Closed | 3.1 | 3.1 |
| B dies, and C thaws | 0.1 | Closed | 0.4 |
| B and S die, and C thaws | 0.1 | Closed | Closed |
| All lose power, and S stays off | 3.1 | Closed | Closed |

Without stand-ins the last two rows pass, and the code of `StandIns`, `home` and `Returns` could go. But every restart during a zone's outage would close shards until that zone is back, which may take an hour, and the manual promises otherwise.
That needs only one fault and one routine restart, whereas each row that it wins needs a further lost machine. So stand-ins stay, with returns.

## The design

The membership that swaps C for S names C as *away*. For Raft the voters are still A, B and C, and all three majorities would be safe. Only the start gate needs C to be left out, since a start asks S in its place.

A voter that has no leader asks C at each heartbeat. If C answers, the voter has S store that C has returned. Whoever knows of that record counts C as a voter, and S tells every start of it, which then asks C too.
The next leader writes a plain membership of three if C has caught up. If C is silent again, it repeats the absence, since a record holds only for memberships of earlier terms.

The same goes while C is the learner and catches up. It then keeps the record itself, so two nodes are enough.

| Part | What goes wrong without it |
|---|---|
| C counts only after the record | A and C commit. A starts on an old disk, asks B and S, and loses that |
| Until a change has committed, the learner from before it must have the record too | A start that knows only the earlier membership asks only that one |
| News of a return cancels all tickets, and so travels with the epochs | C has missed a start of A, and votes for the process that it replaced |
| A voter takes the news only from the learner | C hears it from S, which loses its disk and asks only A and B. A then hears it from C, and counts on a record that is gone |
| C is struck out before any other learner is promoted | A and L are a majority of the new three, and B and C of the old |
| The voter also has the return recorded for the membership that C holds | B tells only C that C is the learner, and dies. C has the longer log and may not stand |
| A learner records only once it has passed its gate | It has lost its disk, and takes the word of a process that was replaced |
| A start asks C if B has not heard of the absence | A and C have committed that change. B doesn't count S as a member, and so can't say that the S which answers has been replaced |
| C is not named if it would crowd the voters | A shard that was founded with two nodes of one machine gets both back as voters |

We first let any peer pass a record on, and had written that code when Spin found the fourth row. It found the sixth and the eighth too. Seed 4096000000028 found the last.

We also weighed keeping C in the list of voters, and muting it. The directory, the hold and the health report would all have had to learn that a voter may not count. As it is, they see what they saw before.

## What no rule can do

Both remaining waits follow from letting A start with only B and S.

**A and C can't go on without B or S.** If they did, A could lose its disk, and meet B and S while C is silent again. Those two would say exactly what they say when C has never returned, and A would pass without the commits. That is `-DNO_RECORD`.

**A, B and C can't start without S.** Suppose that B's earlier process is only frozen, and S only cut off. A, C and a second process of B start and commit. A then loses its disk, and meets the first B and S.
Again they say what they say at any restart beside a stand-in. That is `-DNO_ASKING_THE_STAND_IN`, and the same search holds without it. It is the loss for which [a sole witness is not believed](sole-witness.md), so we chose the wait here too.

| Way round the second | Why it was not built |
|---|---|
| B proves that its earlier process is dead | A folder's lock and the kernel's boot id prove nothing after a reboot, which is the usual case |
| B and S stop vouching once they have not heard A for some seconds, and the three wait for longer | It trusts clocks to run while a machine is frozen. Every slower restart beside a stand-in would become a cold start, which needs the providers |
| The directory records that S is out | A restart beside a stand-in would need the directory, whose own group may be the one that waits |

The wait costs less than it seems to. A node that stays off after a power cut closes the shards that it holds in any design, so an operator must start it on an empty folder anyway. That opens these shards too.

## New seeds, and what they left open

300 seeds from 4096000001000 passed. Of 400 from 8192000001000, which lose a machine or a zone at one step of a change, four failed. In the others, every shard took an order within 3 s of the loss, or of the silent node's return.

| Seeds, by their last digits | Cause |
|---|---|
| 1165, 1311 | **Open.** B dies in the moment at which the leader appends the stand-in's change. S has not passed its gate and now never does, so it records nothing, and A and C wait for B. S also deleted its replica when the map took the target back |
| 1265 | **Open.** The only third machine is still being drained, and only active nodes are chosen as stand-ins |
| 1172 | The script was wrong. That machine had been drained already, which leaves a cluster of three |

The first needs three changes, which were not built. The leader appends the change only once S has heard from both voters. S then records without waiting for C. And S keeps its replica while a peer's log names it.
The second of those held in Spin with a lost disk of A, in 4.3 million states. Its search with a twin was not finished.

## The model

`tests/models/check.sh returns` plays `membership.pml` with four nodes and two terms. A term's first entry stands for its writes.

| Changes | Faults | States | Result |
|---|---|---|---|
| 1 | A lost disk, of any node | 1.6 million | Holds |
| 2 | None. C and either voter can elect a leader | 0.16 million | Holds |
| 2 | A lost disk of A | 1.5 million | Holds |
| 1 | A restart, and lost disks of A and S in turn | 3.6 million | Holds |
| 1 | A twin of A | 0.09 million | Holds |
| 2 | A lost disk of B or C | 2.2 million | Holds |
| 2, and three terms | None | 2.0 million | Holds |
| 3, and S may be sent entries and be promoted | None | 3.8 million | Holds |
| 1 | A twin, and a second lost disk, of A and B | 3.8 million | Holds |
| 1 | The same of A and S, B and S, A and C, or B and C | 1.5 to 6.8 million | Holds |

All but the first begin with the stand-in's change already in the leader's log, and all store a hash of each state. All but the last were counted before the eighth part was added.
