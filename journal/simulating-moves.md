# Simulate moves, repairs and 1,000 nodes

## The problem

[The model](membership-model.md) has no directory, no lost messages and no operator. The directory's own tests play one
mishap at a time. So [the simulation](simulation.md) was given nodes that come and go, under all its other faults.

## Choices

- **An operator who believes what a node says.** It asks a node at random, repeats a command until it shows, switches a node
  off as soon as it reads `drained`, and does what a refusal advises. Three of the six bugs below needed that.
- **Judge what nodes hold.** The end is checked against each node's replicas and folders, and the zones that it was really
  started with, since a map can be tidy and wrong.
- **Repair must not need the operator.** In half of the runs a destroyed node is declared gone only if something waits for it.
- **The hard case is a fault of its own.** With answers that name no membership planted, none of 150 seeds of joins, drains and
  lost disks failed. With the hard case in place of the lost disks 38 of 150 did, 24 of them with a lost order. For a missing
  gate it went from 12 of 150 to 46.

## Runs

A seed means something else after most changes, so the rows don't add up.

| Seeds | Failed | Why |
|---|---|---|
| 200 | 6 | Bugs 1 and 2 |
| 900 | 6 | The harness, in two ways |
| 3,000 | 3 | Bugs 3 and 4; the check of P8 |
| 6,000, with the hard case and old maps | 4 | Bug 5 in three; P10's allowance in one |
| 4,000, with ticks up to 12 ms apart | 1 | The first surprise below |
| 4,000 with only moves, lost disks, old maps, torn writes and a rough network | 5 | The wrong fix for it in three; the second surprise; the harness |
| The same 4,000, after those | 0 | |
| 14,000 with all faults (7,000 each from 700,000 and 800,000): 260,000 confirmed orders, 130,000 changes of members, 23,000 joins | 2 | P10's allowance; the harness divided by zero |
| Over 7,000 with the archive | 3 | Bug 6; in two, the harness rebuilt a node with a poisoned build |

No seed lost an order or repeated a call's effect.

## Bugs

| | What happened | Fix |
|---|---|---|
| 1 | A leader asks a new node for a ticket once, when it first hears from it. That question was lost, and the node was never added | Replicas keep asking every node of the target |
| 2 | A node that held nothing could always be drained, even if an earlier drain had nowhere else to go | Three other active nodes must remain |
| 3 | A bit flipped in the map's format byte, outside its checksum, and the node refused to start | The checksum covers it |
| 4 | A group had shrunk to two voters and lost one. Older maps showed three, so the operator was never told that only an empty disk would help | Voters that the target leaves out count as removed already |
| 5 | The word that a node is gone goes ahead of the command, to open the directory's gates. The command was then refused, the node came back, and those replicas ignored it until they restarted | Until the map says so, hearing from the node withdraws the word |
| 6 | MicroRaft counts a learner's replies when a leader checks that it has a majority. A leader in mid-move lost its other voter and led on for good, so the group looked healthy. Had it only stopped hearing two live voters, its heartbeats would have kept them from electing another | With a learner, the leader counts the voters itself |

Each has a scripted test in `MishapsTest`.

Two surprises were left, and the runbook tells of both. A node with an old map may refuse a `gone` that has been carried out; a node
that is then started again stops with the right advice. Letting the leader judge first, and the node's own map only after no answer,
was worse: three seeds of 4,000 were told that nothing had changed when it had. And if the directory itself is down to two voters and loses
one, the survivor's map may not show that, so `gone` gets no answer and no advice.

The P8 check timed a refusal by its answer alone, and the seed had a node paused until that second. It now takes the whole time
from question to answer. The P10 failures are the known one: a group waited for a destroyed node for longer than the check allows.

## Wrong guesses in the harness

- Its short hold was no longer enough for a replay under the longest retry budget, since that margin had grown.
- A drain was granted on the strength of a node that was destroyed and not yet missed. The directory rightly kept the copies where
  they were. The operator now adds a node.
- It synced a file to flip a bit in it, set off a loss of power that was waiting for a write, and so killed its own loop.
- A planted bug in which the map sets the members failed about half of 150 seeds, but nearly always by hanging. It is too slow to keep.

## 1,000 nodes

[The figures](#1000-nodes-in-release-010) are from a later run. The first two agreed but for processor time. The script
passed at 48 and at 1,000 nodes the first time. What would break next:

- **News comes from one node.** Every node is sent every changed row by the directory's leader: 300 MB for the 250 joins. That
  grows with nodes times changes.
- **Planning runs on the loop**, for up to 260 ms, and holds up the shards of that one node.
- **Peers creep up**, from 2 to a mean of 5.6 at rest after these moves, and nothing puts trios back together.
- **A gate needs evidence of its own.** At one order a second to each node, calls to a provider that was down still
  outnumbered the orders after 20 s. On its return each node made about six calls in the first second, [which has since been mended](gate.md#a-large-fleet).

## A group that never elected again

Four of 75,000 seeds, 1018245 the first, left a group with all its replicas up, and its term rising by 200 a second for good.
Two nodes whose maps each preferred the other had passed the leadership back and forth a thousand times a second. Each election left a
timer, which MicroRaft does not tie to its term. When one election then failed, those timers began the next before any vote could
arrive, and each set another. A leader now keeps its lead from a follower that knows a later plan, and an election drops older timers.

The next sweep filled its heap with requests for pre-votes. A follower that outranks a rival answers it by repeating its own request.
With maps of two ages each outranked the other, and a network that repeats packets made the exchange grow. Only the later map may now
outrank, and a flood of packets fails its seed.

## Drained too soon

In seed 2067131 a leader with an old map added a learner that the directory had just dropped from the target. The map called that node
drained, it was switched off, and after a loss of power every replica waited for it. The map now keeps dropped nodes until the group has
followed a later plan. If the new target is the old membership, no such change ever comes, and the race remains.

## A check that lending had outdated

Seed 2019951 refused an order with 2 unsettled and a share of 3. Its shard had lent to one that then lost its majority. The promise excepts
node faults, and the manual says that such allowance is out of reach, so the check was changed and not the system. It still asks for a
whole share, except in a run with a refusal while a shard had no leader. There it asks for the twentieth that a shard never lends.

## 1,000 nodes in release 0.1.0

`tests/simulation/run 1 --fleet 1000` plays one script with 2,000 shards and four zones, in 11 minutes of one core and a heap of 18 GB
(`JAVA_TOOL_OPTIONS=-Xmx18g`). It is closed and judged as a seed is, and passed at commit 06652f7. Times are simulated and the replicas are nearly
empty, so they show the directory's own pace and not that of copying data.

| Stage | Takes | Changes of members | Directory's messages/s | Its MB/s | Its longest task | Peers of a node: mean, most |
|---|---|---|---|---|---|---|
| 750 founders start together, until every group has a leader | 0.3 s | 0 | 168 | under 0.01 | under 1 ms | 2, 2 |
| Their zones are at random, and the copies are moved apart | 42 s | 2,554 | 730 | 4.4 | 104 ms | 5.7, 18 |
| 250 join at once | 35 s | 3,014 | 1,294 | 9.8 | 106 ms | 7.9, 18 |
| At rest | | 0 | 400 | 0.016 | 1 ms | 4.1, 8 |
| A zone of 250 is destroyed, with the directory's leader, until every group has a leader | 0.3 s | 0 | 116 | under 0.01 | under 1 ms | 4.5, 10 |
| Repair, of which 60 s is `--repair-after` | 91 s | 3,002 | 239 | 1.2 | 67 ms | 10.9, 20 |
| The zone returns with empty disks | 45 s | 3,006 | 1,050 | 9.5 | 144 ms | 13.9, 27 |
| At rest | | 0 | 400 | 0.016 | 1 ms | 5.9, 8 |

Messages and bytes are those sent and received by the node with most, averaged over the stage. The longest task is planning, in
real processor time on a busy AMD EPYC server. That node's orders wait meanwhile. Peers are all that a node's
replicas sent to during the stage.

Then each node takes one order a second, and payment goes down:

| Payment | Calls/s to it from all nodes |
|---|---|
| Healthy | 2,000 |
| Down for 20 s, while orders come | Up to 2,800, falling to 1,100 |
| Still down, with 20,000 orders waiting and no new ones | 610 to 680 after 3 s |
| Back, with room for 2,000 calls/s | 3,200 and 2,400, then 1,700 to 2,600 for 16 s. It throttled 3,300 calls, and needed to take 40,000 |

So probes stay under one a second from each node, and the gates find a share of two calls a second without talking to each other.
A gate that never fell silent, or for under 10 s, does not start low. In the gate's model, 1,000 of those offered such a provider 4.8 and
2.5 times its capacity in the first two seconds.
