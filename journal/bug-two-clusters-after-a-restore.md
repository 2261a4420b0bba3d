# After a restore from before a move, two clusters served side by side

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three founders were backed up, and the cluster then moved to three new nodes. The new nodes came up first, and the restored founders after them.
All six were ready for good, and one key made two charged orders.

**Cause.** Two histories are told apart when their nodes speak, and these never did. The founders' map lacked the new nodes, and those called on drained nodes only while they had no directory.

**Fix.** The directory's leader calls on every drained or gone node that is silent: one each quarter of a second, and each at most once a second. Restored nodes that hear it before they are
confirmed follow it as old disks do. Otherwise the younger history stops, as for any two that meet.

**Test.** `IdentityTest.aRestoreFromBeforeAMoveLeavesOneClusterThoughTheLaterNodesRun`.

**The fix made a bug**, which a new model tester found. Another cluster was founded on the freed machines, with the same secret. A node of that one on an empty folder took the caller's
id and map, answered 404 for its own cluster's orders, and got sound nodes of both clusters stopped. Whoever is dialled at the address of a node that has left must now show exactly this cluster's id
in the handshake, which a restored folder has. And a confirmed node is never stopped for the sake of another cluster. Test: `PeerNetworkTest.theAddressOfANodeThatHasLeft…`.

**What is left.** Two histories that both work serve side by side for about 5 s. A backup that is restored at addresses which the running cluster has never had can't be found by it, and nor can one from before clusters had ids, or with an old secret or other providers.
Restored nodes can't wait for that call: their disks are those of a cluster that has only lost power, and name nobody to wait for. `IdentityTest.andTheRestoredNodesServeNothingMeanwhile` is expected to fail.

**Cost.** One node dials retired nodes' addresses for good, up to four times a second. It logs nothing when they don't answer.
