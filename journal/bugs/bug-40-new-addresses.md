# A grown cluster could not restart at new addresses

**Found by** an independent model tester of the machine around a node.

**How it showed.** With the directory on nodes that had joined, all nodes came back at other addresses and dialled the old ones for ever.

**Cause.** An address entered the map only through the directory's leader, which its replicas needed the addresses to elect.

**Fix.** `Addresses` keeps what a node says of itself, in a heartbeat or an application, for 30 s, and briefings pass that on once. Passing on only what was heard
first hand keeps an old address from going round. A node that finds no leader calls on the founders, whose addresses come from the options.

**Test.** `MishapsTest.aClusterWhoseDirectoryIsOnNodesThatJoinedStartsAtNewAddresses`. It cost nothing that was measured.

**A joined node that started first** kept the founders' old addresses. bug-joiner-keeps-old-keys.md has that fix.
