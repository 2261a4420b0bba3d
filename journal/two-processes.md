# Two processes with one node's number

On four nodes we copied node 3's folder, froze node 3 and started the copy. With a second follower frozen, an order was
committed on the leader and the copy, and charged. We killed those two and thawed the others. They elected each other, the order read
404, and its key made a second order. Replacing a founder that was only frozen did the same. The [start gate](start-gate.md) runs once for
each start, and the thawed process had passed it long before. Its peers took its next question for a restart, and gave it a ticket.

## What we tried in the model

[tests/models/twins.pml](../tests/models/twins.pml) has two terms, four epochs, one restart of a peer and one late reply.

| Rule | Spin |
|---|---|
| The first release's: the last process to ask gets the ticket | Loses a committed entry |
| Each peer remembers whom it admitted last, and refuses any other whose gate is open | Two leaders in a term. Twins that ask the peers in opposite orders each keep one |
| Epochs, in memory only | Two leaders in a term, once a peer restarts |
| Epochs on disk, which peers don't pass on | Two leaders in a term, once a peer loses its disk |
| Epochs in questions but not in answers | Loses a committed entry. A peer takes the old process's ticket, which then counts replies meant for the new one |
| The whole rule | Holds in all 7.3 million states, in 77 s |
| The whole rule, with five epochs and two restarts | Holds in all 43 million states |

The first draft let any message be late, and took 8.2 million states to find even the first bug. A late request is the same as one that is sent
later, so only replies and the gate's own messages are late now.

We did not try ordering processes by their clocks or by a counter in their own folder. A clock that was set back, or a restored
folder, would lock a lone process out, and a copy clones the counter. With epochs such a process is refused once and takes a higher one.
That costs a start on an empty or old disk one more round trip, and a start on a sound disk nothing.

An epoch is stored as the vote of a log without entries. So it shares the tick's sync, and the log's format is unchanged.

The model has fixed members. A learner can pass its gate before a member restarts, and be added after, so that the member's gate never asks it.
The leader therefore sends the epochs with its appends to a learner. That part was [model-checked later](absent-voter.md#the-model).

## Which process stops

Epochs keep two live processes safe, but they would displace each other for ever. A later epoch is no reason to stop: in the case above
the thawed process is the only one left. Stopping needs proof that the other process runs now.

We first meant to take that proof from the gate, as being displaced twice by the same process. That makes the healthy process drop its
leaderships first, and a peer keeps one connection to a node, so its refusal could go to the wrong process. The proof is in the handshake instead.
A peer holds back a process that started earlier than the one it is connected to, and pings that one. The ping is numbered, because a peer that was
frozen finds a dead process's frames in its socket. The start times only choose the loser, in the same way at every peer, so that both never stop.

## Measured

| Check | First release | Now |
|---|---|---|
| Four real nodes, with the copy, and again with the replaced founder | The charged order reads 404, and its key makes a second order and capture | It reads 503 until the killed leader is back, and then 200. Its key returns it. One capture |
| Both left running | Not run | The thawed one exits with its reason, and the copy stays ready |
| `TwinsTest`, 32 cases | 12 fail | All pass |
| The simulation, with the new fault among the others | 12 of 300 seeds fail | 0 of 600 |

## A bug that the change exposed

The epoch's random number shifted every seed, and a test of copying a snapshot between overloaded nodes took 18.6 s against its limit of 15.
Our first guess was the extra round trip. But the first release also took about 20 s on 4 of 30 seeds, and about 10 s on the rest. If the leader made a checkpoint just as a blank
replica installed its snapshot, it still took the replica for blank, and the replica fetched everything again. An append now says when the leader presumes that. All 30 seeds take 8.8 to 10.9 s.
