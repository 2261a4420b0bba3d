# Every start with one peer waits for an operator

## The problem

[An earlier entry](sole-witness.md) made a replica with one peer wait only if its log visibly lacked entries. That guess left a loss: node B is replaced by a copy of its folder while it is only frozen, A's folder goes back to that moment, and the first B wakes.
Each of the two starts looks like a plain restart, so orders that the second B had acknowledged were lost.

## Options

| Option | Result |
|---|---|
| Keep the guess, and rely on [the lease](lease.md) | The shard would close once an adapter answered, but the two nodes would by then have elected a leader over the lost entries |
| **Every start with one peer waits for an operator** | Built. `membership.pml` with two founders, a twin and any earlier disk holds in 177,667 states. With the old guess (`ONLY_EMPTY_WAITS`) it finds two leaders in a term |

The earlier entry declined this because a cluster of two would not come back from a crash by itself. So no cluster is founded with two nodes any more, also not by a restore. It had no use: either node's failure already stopped every shard.

## The price

A cluster that was founded with two nodes, or a shard whose third node is `gone` and not yet replaced, needs an operator's word at each start of a node, also in a rolling upgrade. Joining a third node ends that. An order costs nothing more.

`TwinsTest.twoVotersLoseNothingIfAReplacedProcessAnswersAPeerThatWentBackToItsFreeze` was expected to fail, and passes.
