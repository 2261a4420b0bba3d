# After a restore from before a move, two clusters served side by side

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three founders were backed up, and the cluster then moved to three new nodes. The new nodes came up first, and the restored founders after them.
All six were ready for good, and one key made two charged orders.

**Cause.** Two histories are told apart when their nodes speak, and these never did. The founders' map lacked the new nodes, and those called on drained nodes only while they had no directory.

**Fix.** The directory's leader calls on every drained or gone node that is silent. Restored nodes that hear it before they are
confirmed follow it as old disks do. Otherwise the younger history stops, as for any two that meet.

**Test.** `IdentityTest.aRestoreFromBeforeAMoveLeavesOneClusterThoughTheLaterNodesRun`.

**The fix made a bug**, which a new model tester found. Another cluster was founded on the freed machines, with the same secret. A node of that one on an empty folder took the caller's
id and map, answered 404 for its own cluster's orders, and got sound nodes of both clusters stopped. Whoever is dialled at the address of a node that has left must now show exactly this cluster's id
in the handshake, which a restored folder has. And a confirmed node is never stopped for the sake of another cluster. Test: `PeerNetworkTest.theAddressOfANodeThatHasLeft…`.

**Second fix.** Restored nodes still served until the call came, and 5 s more. Now:

| Who starts | What happens | Test in `IdentityTest` |
|---|---|---|
| The restored nodes, while the later ones run | A node's replicas take no part until it is confirmed, or for three heartbeats (`ColdStartWait`). The leader calls every silent node, lost ones too, once a heartbeat. So they follow it as old disks, and serve nothing | `theRestoredNodesServeNothingBesideLaterOnesThatReachThem`, `restoredNodesThatWereDeclaredGoneServeNothing` |
| The later nodes, while the restored ones run | They wait in the same way, and meanwhile call on the nodes that have left. They exit with 78 before they serve | `laterNodesThatStartWithThemOrAfterThemServeNothing` |
| Both together | A later node that hears from one that has left and doesn't know it waits nine heartbeats, so the restored nodes go first | The same |
| Nobody, but a cut between the two heals | The older history asks its own directory, and dismisses the other as soon as that answers. Only an answer to a new question counts, which a node that has just thawed can't have | `restoredNodesThatWereOutOfReachStopAtTheFirstCall` |

Restored founders that were confirmed also made a later node exit with 78 if it restarted just then (`restoredNodesStopNoLaterNodeThatRestartsMeanwhile`). The rule for the handshake is unchanged, and holds for the new calls too.

**What is left, and why no fix can work.** Take two runs. In one, three nodes lose power just after a backup, and start again. In the other the cluster moves on, the backup is restored, and no message of the later nodes arrives for
some time: they are paused or cut off, have never had these addresses, or are refused for an old secret, other providers or a folder from before ids. Until a message arrives the three have the same disks and hear the same things in both runs, so they act alike.
In the first they must serve again by themselves, or a power cut would close the shop until an operator came. So they serve in the second too, whatever the length of their wait. Only a witness outside the backup could tell the runs apart, and Larkspur has none:
the archive and Kafka are optional, and orders are accepted while they and the providers are down. `IdentityTest.restoredNodesServeNothingWhileTheLaterNodesAreOutOfReach` pauses the later nodes, and is expected to fail.

The same holds for a call that is more than three heartbeats late, and for two sides that start piecemeal and get their last nodes within a second or two of each other. They then serve side by side for up to 5 s.

**Cost.** A cold start of a cluster of several nodes takes 3 s longer. The directory's leader dials each silent node once a second, for good, and so does a node that knows no leader, for up to 16 that have left. They log nothing when those don't answer.

## With the providers and the backup as witnesses (K6)

The proof above is older than fences, and its "Larkspur has none" no longer holds. Today:

| The restored founders | What they serve |
|---|---|
| Were marked by `restore`, as the manual says | Nothing until `recover`, which asks for `--take-over` if the later nodes are calling |
| Were not, and a witness has heard from the later nodes since the copy | They close when it answers, and [answer no 404](bug-folders-under-mount-points.md) until then |
| Were not, and no witness has | Everything. They take the fences |

In the first and last row the later nodes are shut out. While they had no call to make they never noticed, and answered 404 for the other cluster's orders for good. A group now [looks at an idle fence](bug-second-copy-of-the-cluster.md) every 30 s, and closes.

**What is left.** Run A is a power cut just after the copy. In run B the cluster moves house, makes no call, has no backup, and is then out of reach. The founders' disks and the providers' tables are equal in both, so the founders serve in both.
Telling the providers of each change of the map would separate these two runs, and was not built. It would not separate them while the providers are down, and A must accept orders then. The expected failure has no providers at all, which is that case:
it asks that no replica takes part, and `IdentityTest.cutPower` asks the opposite of the same disks and messages.

**Second reading,** by a model that wrote none of it. The proof holds: with the providers down, the unmarked founders see the same in both runs, and must accept orders in one. It does not show that they must answer 404 for the other cluster's ids
([K5's second reading](bug-folders-under-mount-points.md#second-reading)). With the providers up it shows only that the fix which it names is unbuilt.

The founders now [answer 503 for the other cluster's ids](../gaps-in-a-history.md) up to an hour after their start, and for any that is later than their own last order. They still serve.
