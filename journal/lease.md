# A lease keeps old folders and second copies from serving

## The problem

Until 0.5.0 the providers heard of a shard only through its calls, and a shard that started cold served while it asked them. So it had a half-open state: it accepted orders and showed their status, but withheld a 404 and an export until
every witness had answered. Each repair of that state left a smaller corner, and ten tests were expected to fail:

- Old folders showed old statuses, left orders out of lists, and refused or repeated keys while a provider was down.
- A rollback over orders that no call had named yet was never noticed.
- A second copy of an idle cluster took its fences and shut it out. In an outage it took one provider's fence, and cancelled an order that the cluster then booked.
- Restored founders served beside the nodes that the cluster had moved to, and an old directory turned away the nodes that had a later map.

[The earlier proofs](bugs/bug-folders-under-mount-points.md#what-is-left-and-why) that these could not be fixed all assumed that a shard tells a provider nothing but calls.

## The design

[The manual](../docs/cluster.md#old-folders-and-second-copies) has the rules. A shard that serves tells every adapter its position, and after a cold start it serves nothing until its witnesses have shown that the position is the latest and that nobody renews it.

### Which witnesses are enough

A shard that runs must go on while either provider is down. One that starts must hear from a witness that has heard the one that ran. So these two runs look the same to it:

- The nodes lose power, and payment goes down before they return.
- The warehouse goes down, the nodes accept orders that only payment hears of, they are put back on folders from that moment, the warehouse returns and payment goes down.

No rule serves in the first and stays closed in the second.

| Rule after a cold start | Power cut in an outage of payment | What is left |
|---|---|---|
| Wait for every witness | The shop stays closed until payment returns | Only what no witness has heard |
| Wait for any one provider | Open | The second run gives old answers. `ANY_ONE_PROVIDER` in the model fails that way |
| Always wait for the warehouse, and stop when it is down | Open | An outage of the warehouse closes a running shop |
| **Wait for every witness that was not recorded as absent** | Open, if the outage began 2 s before the cut | The first run stays closed until payment's adapter returns |

I chose the last. The record of absences is in the shard's own rows, which I first thought could not work, since an old copy has an old record. But ending an absence is a write like any other, so the remaining witness hears of it and exposes every earlier copy.
While no adapter answers, nobody would hear of that write, so nobody is recorded as absent then. That also makes the rule a function of what a leader sees now, with no protocol for handing over between witnesses.

The price is the first run. It needs the *adapter* to be down, since an adapter answers from its own tables while its provider is out. There is no switch to open such a shard, because an operator knows no more than the nodes about what payment has heard.

### Whose clock

| Option | Why not |
|---|---|
| The adapter stores when a lease ends | Several processes of one adapter share only the database's wall clock, which can step. A lease would also run out while the adapter is down, just when its holder can't renew it |
| Each shard writes every second, and a node asks no sooner than 4 s after its own start | It needs no lease at all, but no shard would ever be idle, and each would add a segment to the backup every second |
| The starting leader reads the lease twice, 4 s apart | The wait would begin only after the election |
| **The adapter numbers its renewals, and a node notes the latest number as it starts** | Chosen. A lease has run out if its number is no higher than one that the node saw 4 s of answers ago. The node needs no caller's name for that, so the wait passes during its start |

Four seconds cover one period of 1 s, an election of up to 2 s, and a second of slack. Only time in which the adapter answers counts, so the true cluster always gets its chance after an outage.

### The store has no lease

The design that I was given had a lease's file in the backup's store. That is one more write a second for each shard, and the segments already say how far a shard has got. They fail only for an idle cluster that reaches the store and no provider.
Such a shard now writes one row a second, so that every copy of it is old, and a starting shard reads the store only after the leases have run out. `NO_HEARTBEAT` and `STORE_FIRST` show that both are needed.

### Read first, then take the fences

A copy used to ask each provider for its fence separately, and so could get one of two. It now reads every witness first, with a request that changes nothing. `INSTALL_AS_EACH_CLEARS` is the old way, and shuts the shard out at a provider that has just returned.

### Services on their own nodes

Intake calls no provider, so with `--service-nodes` it had no witness but its sibling groups, and accepted orders on old folders while those were down. From cluster version 6 every group has a fence and a lease at every provider.
Below that version such an intake waits for its siblings after a cold start.

### The directory

Its lease carries the map's version and the number of nodes. No answer to a customer rests on it, and a wrong address of a provider can be mended only through the directory, so it must be able to start with no witness. It begins its era if the lease has run out and shows no later map,
or else once it has heard every node that holds a replica. It waits for good only if the lease is being renewed or names nodes that it doesn't know.

I first meant to do without witnesses here, and wait for a majority of each group. In a fleet of 1,000 nodes of which 1% don't return from a power cut, some group has no majority about every other time if the groups are placed at random, and the directory would be needed to repair it.

### A new cluster

The first version let a group that was being founded skip the check: it had no lease yet, so it waited only for the witnesses that answered. Seed 9601049 put back folders from 0.14 s after the first start, before any group had a leader.
Those look exactly like a new cluster, and one key made two orders. There were three ways through:

- With both providers silent, the group served after 2 s.
- An intake on its own nodes served at once. It had no regions until the directory told it the cluster version, and a new group did not wait for its siblings.
- The row said "checked" from the first write, so a second leader made no check at all.

A machine's image that is made after `larkspur init` is such a copy, so the case is not only the simulation's.

| Rule for a new group | Founded while payment is down | A copy of empty folders |
|---|---|---|
| Wait for whoever answers | Yes | Serves if nobody answers |
| Wait for every provider | No | Never serves |
| **Get the fence at one fixed provider first, the warehouse** | Yes | Never serves, since every group that has served has that fence |

[founding.pml](../tests/models/founding.pml) has the rule. It also shows why the other providers are asked only afterwards: a copy would otherwise take the fence of a provider that has been down since the founding.
A payment group on its own nodes still asks payment before it knows the cluster version, so in that one layout such a copy can close the true shard. Nothing is lost or answered wrongly by that.

In seed 9601072 faults kept the cluster from electing anybody for 6.9 s, and its twin was founded first. The judge called that a copy which "the providers knew to be second", since it took a lease for held throughout any twin's life of under 4 s, even if there had never been one.
No provider had heard the cluster, so the twin was the cluster, and the original rightly closed. The judge now asks who came first.

## The guard for mount points, which I did not build

Each node could keep its last start in a file on another file system, and refuse a folder that is behind it. That needs no provider. But the lease already exposes a folder under a mount point to the first adapter that answers, and serves nothing while none does.
The file would add only the case in which no witness has heard the cluster since that folder was last used. It would also need a place that outlasts a container, and a way to tell a restore on purpose. So it would be one more detector with corners of its own.

## What went, and what stayed

The half-open state went, with `insteadOfDenial` and the flag that released requests after 3 s. So did three kinds of look at the providers' fences: by an idle shard every 30 s, by a busy one every 10 s, and before a booking or a capture, which waited up to 500 ms for it.
A renewal's answer does their work every second. It also has the lease's position from before the renewal, so nodes that were resumed from snapshots of their memory find a position that they never sent, however far they have written since.

`OldFolders` stayed. It keeps two old folders from overwriting the third, true one, which the lease would only notice afterwards. `ColdStartWait` stayed too: it keeps two histories of a group's members apart, and its 3 s lie inside the lease's four.

## Wrong guesses

- The model's first version held at once, and a control showed why: `EVERY_PROVIDER` did not fail. Spin takes an `else` at the head of an option only if no other option of the whole loop can run, so time passed only while a shard waited.
- A new leader cleared the record of absences, since it had not yet heard from any adapter. The simulation cut the power of all nodes at one instant, and never showed that. Real processes were killed one after another, and half of the shards then waited for payment.
  A leader now keeps the record until each region has answered or failed.
- I left absences alone during a split, for no reason that held. A test that cuts the power in a split then found the shop closed.
- With `--service-nodes`, a restore from before the raise to version 6 made the second raise close every shard. The recovery had fenced the names that the groups took after the first raise. A first claim now replaces such an unused fence of its own timeline.
- I compared the highest position at a provider with the shard's present one. A resumed shard's first write is in a later term, and hid every lost call. It is now compared with what the shard has sent.

## What it costs

An order makes no more calls, commits or bytes. A booking and a capture no longer compare two times or wait for a look.

Each node sends each region one request a second, and up to five while its shards write. These figures are from three nodes with 24 shards and both simulators on three shared cores, with `--warm-up=0s`:

| | 0.5.0 | With the lease |
|---|---|---|
| Requests about fences and leases at payment, a second: idle, over 8 s | 0 | 3.3 |
| The same at about 40 orders a second, over 6 s | 3.8 | 14.3 |
| From the start of all nodes after SIGKILL to the first 202, in each run | 8.3 and 8.7 s | 8.8, 9.6 and 10.7 s |

A third run of 0.5.0 took 12.0 s beside a build, and is left out. So most of the four seconds pass during the start. The runs are too few to say more than that the rest is between none and 2.5 s. In the simulation, where work takes no time, the first order is accepted 4 to 5 s after the start.
Faster starts will meet that floor. The cost of a renewal to PostgreSQL was not measured.

## The model

[lease.pml](../tests/models/lease.pml) has one shard, one copy, two writes, three outages and one change of leader.

| Bounds | States | Result |
|---|---|---|
| Two providers, whose outages are two ticks apart | 1,100,895 | Holds |
| Any outages of the providers, and a store that hears the shard | 14,258,177 | Holds |
| Each of ten rules taken out | | Fails |
| Both providers down at once, or one right after the other, with no store | | Fails, which is the stated limit |

The simulation's judge reads the renewals off the wire, and no longer excuses an old answer from a copy that they expose. In 120 seeds, 23 shards of unannounced copies were exposed, and none of the 1,532 requests that reached them got a decision.

## What is left

A copy passes if none of the witnesses that it waits for has heard the cluster since it was taken. To those witnesses and to the copy, that run is the same as a power cut at that moment, after which the shop must open by itself.
Only a running shard that stopped whenever it reached no witness could close the gap for a second copy, and then an outage of both providers would close the shop. Even that would leave the last 200 ms before a rollback. `backup-wait` closes both, at the price of a wait for each order.

A second reader, a model that wrote none of this, tried to break that proof. A rule that closes the gap must make some write visible outside the nodes before its 202, or must stop a shard that reaches no witness.
The first is `backup-wait`. The second refuses orders while payment is down, if the warehouse is down too, and still leaves the last beat. The proof did not cover folders from before the founding, which have [their own rule](#a-new-cluster) now.

## A late renewal looks like a running copy

A renewal that was sent before a power cut can arrive after the new leader has read the lease. The shard then waits four seconds more, and says that another copy runs. In seeds 9701828 and 9706139 the operator ran `recover` in that time.
It watched the providers for four seconds, saw nobody, and recovered a sound shard, which parks its open orders. A shard that lacks only its lease is now recovered only with `--take-over`. Otherwise `recover` asks it again, and finds it open or closed.
