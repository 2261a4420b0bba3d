# A drained founder can't come back on an empty disk

**Ended** by taking the founder's job away. Settings are now [in the directory](../settings-in-the-directory.md), and once the founders are drained the nodes that joined change them. A drained founder holds nothing and can stay off.
The refusal below stays, so one that is wanted again still needs a start with `--join`.

**Found by** an independent model tester of the fixes for reused addresses.

**How it showed.** All founders were drained, and one was kept running for changes of keys. It lost its disk, and was started with its usual command on an empty folder. It stayed
unready, and the nodes that had joined kept their old key through a rolling restart. No order was harmed.

**Cause.** Two of our own fixes. An empty founder asks only the other founders, which are off. The cluster calls it, but `Link` hangs up on a node that has left unless it shows this
cluster's id, as its machine [may serve another cluster by now](bug-two-clusters-after-a-restore.md). And [settings count only from a founder with that id](bug-joiner-keeps-old-keys.md).

**Why no safe fix exists.** Take two runs, in which the cluster's calls to the founders' addresses go unanswered for a day, and then an empty founder answers while the others stay silent. In one, a disk was replaced.
In the other a firewall stood between, another cluster was founded there from the same config file and took orders, and now one of its nodes has lost its disk while two are down. The founder has the same options and the same empty folder
in both, and every node hears the same. If it takes the caller's id in the first run it does in the second, where it then answers 404 for its own cluster's orders and charges their keys again. A tester saw just that before the refusal was added.

| Idea | Why it fails |
|---|---|
| Take the id only if the keys and all other settings are the same | They are, in both runs |
| Take it only after hearing no other founder for a while | None is heard in either run. Nor is one by the first founder of a new cluster, which may start long before `init` |
| Let the directory remember that this founder was kept running | It may have been, in both |

Only the operator knows which run it is. One start with `--join` says so, as the [runbook](../../docs/lost-disks.md#a-disk-is-lost) and the node's own `/readyz` tell. Undoing the refusal would trade this wait for wrong answers.

**Tests.** `LiveSettingsTest.withTheFoundersDrainedAndTheirDisksLostTheNodesThatJoinedChangeAKey`, and `IdentityTest.whileNoOtherFounderRunsItStaysOutUntilItJoins`. The simulated network has no handshake, so `Town` copies `Link`'s rule for it.
