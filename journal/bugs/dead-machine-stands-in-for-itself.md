# A dead machine stood in for itself

**Found by** a model tester, at the first kill of a machine of the deployment guide's cluster. It is the first case of B65.

**How it showed.** A machine with two nodes died, and the directory made one of them the stand-in for the other. Six shards dropped a voter for it, and stayed closed when that machine returned and another died.

**Cause.** The directory judges each node by its own heartbeats, so the nodes of a dead machine fall silent up to a heartbeat apart. `StandIns.choose` left out only the machines of the two voters that stay.

**Fix.** A node on the silent node's machine is chosen only if it has been heard since that node came to count as silent, which is three heartbeats later.
Leaving that machine out altogether would be simpler. But with three machines a sibling is the only possible stand-in for a node that has crashed alone, and its peers could not have restarted for a minute.

**Tests.** `SiblingStandInTest.aMachineThatDiesDoesNotStandInForItself` fails without the fix. The other test there shows that a live sibling still stands in.

**Cost.** Such a sibling becomes a stand-in up to one heartbeat later.
