# The providers' addresses are one setting, and founders must agree on the first settings

## The problem

Each founder called the providers at the addresses in its own options. To keep those lists alike, nodes sampled answered calls and passed them round a ring, founders stored them in a
file, peers compared addresses in their handshake, nodes that had joined waited for a founder's confirmation, and the directory held a vote. A review counted ten classes with 1,129 lines.
Yet since fences were added, an adapter takes no call without its caller's fence, so most of that guarded against something that could no longer happen.

The same vote filled a new cluster's settings from whichever founder declared first. With a mistyped key on that founder, the cluster was founded with the mistake.

## Where a fence alone is not enough

I looked for the cases in which two nodes with different lists could both have their calls taken. There were three.

| Case | What closes it |
|---|---|
| At the first start, two founders with different addresses each install the shard's first fence at their own | No node sends anything until the founders have agreed on the list |
| After regions are swapped, recovery put the new fence on the old names too. Both adapters then held both names, and took calls under either order | The old names get a fence that nobody calls under (`Fencing.fenceFor`) |
| A look-up that closes no key carries no fence, so a wrong adapter would answer that it has never heard of the order | Every node calls the one list in the settings |

My first version of the second rule went by the region's number alone. Two regions may lead to one adapter, and recovery would then have replaced the fence of a name that is in use. It now
compares the adapters (`RegionChangeTest.twoRegionsMayLeadToOneAdapter`).

## Who writes the list

| Option | Why it was or wasn't taken |
|---|---|
| Founders go on calling their own options, and only fences protect | The least code. But one mistyped founder would stall its shards, and nodes that joined would still need a founder's word |
| Only `larkspur settings` writes it, as with every other setting | The manual's steps of release 0.5.0 would silently do nothing. Worse, a copy of the folders that is started with simulators' addresses would call the real providers |
| Send the adapter's id with every call | It costs every order bytes, and adapters of release 0.5.0 would ignore it |
| Have all founders agree on every change | A dead address could not be replaced until the last founder had restarted, and files that were edited before a later command would undo it |
| **The command writes it after a check. A founder with a new option makes the same check, and calls nobody until the list is the cluster's** | Chosen. A checked address is right whoever gave it, so no vote is needed |

The check (`AddressCheck`) asks a shard's leader for its adapter's id and its fence, and the new address must show both. It must also show as high a position as the present address does,
which refuses an old copy of the adapter's database. A list that fails is another set of adapters. The directory takes that only when every founder has started with it, and the shards then
wait for `recover`. Beside nodes that are calling, such a founder exits instead, as it did before.

The command needs the cluster's secret. With the operator key alone, anybody who held it could have had the nodes send the provider's key to a server of their own.

## First settings

`FounderAgreement` fills a new or restored cluster's settings all at once, when every founder in service has declared the same digests. Filling each setting by itself would have left a
cluster with keys but no limits. The rule can't hold for a setting that a later release adds: founders of the earlier release never declare it, and a rolling upgrade would wait for ever.
There the first upgraded founder decides, and `status` names any that differ.

## Beside release 0.5.0

No format changed. The setting has the value that 0.5.0 gave it, the handshake still lists addresses, and a node answers the confirmation that a joined node of 0.5.0 waits for (`RegionTerms`).
The file `regions` is left alone, so a founder that goes back finds it as it was.

## Cost

An order pays one test of a boolean for each call, and no call, commit or byte. A first start needs every founder. A founder that is started with wrong adapters while all nodes are down
keeps its shards' calls to that provider waiting until it is corrected.

The review expected 700 lines to go. Nine classes went, but the command, the check and the messages are new, so main code shrank by only 111 lines: 1,298 were removed and 1,187 added.

An old copy of an adapter's database passes the check if the present address no longer answers and the copy has the present fence. The adapter's last guard then notices the first call,
whose `Answered` header names a row that it lacks.

## Two ways in which the founders never agreed

Seeds 9601040 and 9601656 never came to rest: no shard got its fences, because no node ever had the providers' addresses. `FoundingTest` has both cases.

| Cause | Fix | Not taken |
|---|---|---|
| A founder without replicas was destroyed before it had declared. Nothing else waited for it, so no operator declared it gone | A founder that the directory has found lost has no say in the first settings. It keeps its say in a later list of regions | A majority of the founders, at once. A slow founder with the only right key would be outvoted at every first start, and not only after a minute of silence |
| All nodes lost power before the agreement, and one was then destroyed. The directory's leader waited for its lease at the providers, whose addresses only it could have stored | Until the map lists the providers, the lease is read at the node's own addresses (`FoundingLease`) | Taking a map without settings as needing no proof. Folders that were copied in a cluster's first second would then shut out every node with a later map. Opening the node's routes for reads: a shard could pass its check at an address that is then replaced |

My first three scripts of the second case passed without the fix. The simulated operator rebuilt the node, or stamps that were still in flight from before the power cut confirmed the map.

`tests/models/regions.pml` now has the rule for the names of an earlier list. Each of its three variants fails: leaving those names alone, giving them the new fence, and going by the region's number.
