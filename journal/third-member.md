# A group keeps three members

## The problem

Release 0.4.0 [let a dead voter leave its groups](absent-voter.md), so that the other two could restart. A group of two then [lost an order](bugs/bug-two-voters-lose-an-order.md) in the model and in a test.
[Epochs](two-processes.md) put a node's processes in order, but they work only while somebody remembers the latest. With two members, one disk does.

## Options

| Option | Result |
|---|---|
| A process that finds it was frozen passes its gate again | Not built. A process that was only cut off notices nothing |
| An empty replica that has one peer waits for an operator | Not built. It passes the test that we had, but the same loss happens on an old disk, and `ThirdMemberTest` shows that too. A disk from the moment of the freeze looks exactly like a plain restart, to both nodes |
| The absent node is asked once it is back | Not built. It knows of the replacement only if the replacement waited for it, which is the last option |
| Every start in a group of two takes new fences | Not built. The providers know only the orders that they have heard of, and a shard serves after 3 s without them |
| A restart proves that its predecessor is dead, by the folder's lock and the kernel's boot id | Not built. It covers no reboot, and needs a new message and a model of its own |
| **A dead voter leaves only in the step that adds its replacement as a learner** | Built. It deletes the map's `absent` mark, and needs no new format |

Undoing the absent voter alone would not have done. Release 0.3.0 also went down to two members in a repair, and stayed there for as long as the new node was out of reach.
A learner needs no data to be the third witness, since it stores epochs as soon as it is asked.

## A wrong first version

At first repairs kept their limit of two at a time for each node. A group that waited for its turn then kept its dead member, so a restart during a long repair would have closed it, even in a large cluster.
A model tester had just shown that on the old code, for a node that dies in its drain. The limit was not needed: a node fetches one snapshot at a time anyway, and a sender paces all its chunks together.
All repairs now begin at once, which also ended [the repair that stalled for good](bugs/bug-gone-node-blocks-repair.md).

## The model

`-DFEWEST_MEMBERS=3` in `membership.pml` is the new rule. It needs a fourth node to change anything, and that makes the search hundreds of times larger.
Each row has 2 terms and no deletions, and stores a hash of each state.

| Rule | Faults | Changes, writes | States | Result |
|---|---|---|---|---|
| Two members | A twin, and a second lost disk | 1, 0 | 0.1 million | Two leaders in a term |
| Three members | A lost disk, and one deletion | 2, 0 | 96 million | Holds |
| Three members | A twin, and a second lost disk | 1, 0 | 71 million | **Two leaders in a term** |
| Three members, and a new one knows the epochs | The same, of nodes 0 and 1, and only node 2 is removed | 1, 0 | 66 million | Holds |

We had expected the third row to hold, and had already written the code. B is replaced while A and C are the other members, so both know. A then swaps C for a learner that has heard of neither process, and loses its disk.
So a node is now added only once its answer shows that it knows the latest epoch of each voter that stays. Answers already carried those epochs.

## The price

In a cluster of three with one node down, a restart of a second closes the shop until the first returns, or a stand-in starts on an empty folder. Release 0.4.0 had that wait only for the first minute.
An operator can end the risk beforehand, by adding a node or declaring the dead one gone. A larger cluster loses nothing.

A cluster of two nodes has no third witness, whether it was founded so or lost one for good. [An operator stands in for one](sole-witness.md).
