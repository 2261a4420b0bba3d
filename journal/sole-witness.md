# A sole witness is not believed

## The problem

[Three members](third-member.md) keep a replaced process from passing for the latest. A group has only two if its cluster has two nodes, if one of three is `gone`, or if release 0.4.0 removed a lost one.
There [the loss](bugs/bug-two-voters-lose-an-order.md) stayed: B is replaced while it is frozen, A loses its disk, and the first B answers A.

## Options

| Option | Result |
|---|---|
| Every start with one peer waits for an operator | Not built, though it alone is complete. Such a cluster would not come back from a crash or a rolling upgrade by itself, so its operator would script the word |
| The same, unless the start is on the same folder and in the same boot as the last | Not built. Each reboot would still close the shop |
| A peer vouches only if it has heard the asker lately, and a successor waits that long | Not built. Every restart pays that time, and a paused machine's clock stands still |
| Ask the node that 0.4.0 removed, as a third witness | Not built. It helps only that case, and the target may name another node by the time that it is asked again |
| **A replica that has visibly lost entries waits for an operator** | Built. Two voters commit nothing without each other, so a log that ends before the peer's commit index has gone back |
| **Every start with one witness is a cold start** | Built, for a disk that does not look old. The replacement then takes new fences, so the providers refuse the old pair and the shard closes |

We had rejected each of the last two, since neither is enough alone. The first also stops a stand-in on an empty folder, which is when an operator can still switch the old machine off. A folder that `restore` has marked needs no word.
Neither changes a message or a stored format, so both work from the first start of an upgrade.

## Evidence

| Check | Before | Now |
|---|---|---|
| `membership.pml`: two founders, a twin, and then an empty disk | Two leaders in a term | Holds, in 87,000 states |
| `two_nodes.py` in [the finds](../experiments/finds/members/REPORT.md) | On 0.4.0, ten of fifteen orders read 404 | All get 503, and all are there after the word |
| The same with `--old-disk` | The same | The shards close, and all get 503 |
| `upgrade_keeps_two_voters.py` | Orders were lost | The stand-in accepts nothing, and no order is lost |

Each script ran once. `SoleWitnessTest`, `ThirdMemberTest.nothingIsLostInThatWayOnceTheThirdIsGone` and `TwinsTest.twoVotersLoseNothingIfAReplacedProcessAnswersAPeerThatLostItsDisk` fail without the rules.

A node that waited would at first have kept its HTTP port shut, and so could not have said why, since only a gate that lacked an answer counted as waiting.

## The price

With one peer, a lost disk closes its shards until an operator acts. So does a plain restart of a node that was still behind when the third was declared gone. After any restart, bookings and captures wait until both providers answer.
The rule is each replica's own, so an idle group goes on with an old folder. If the right folder is put back after that, it needs the word too.

## What is left

B is replaced by a current copy of its folder, and A later goes back to a copy from between the freeze and that start. Each of the two starts then sees the same disks and messages as a plain restart, so no rule can stop it and let a plain restart through.
Both nodes are then back at one moment, as in a restore of every node. The shard closes once a provider answers, and orders that no provider had heard of are lost.
