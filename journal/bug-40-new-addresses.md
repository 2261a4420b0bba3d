# A grown cluster could not restart at new addresses

**Found by** an independent model tester of the machine around a node.

**How it showed.** With the directory on nodes that had joined, all nodes came back at other addresses and dialled the old ones for ever.

**Cause.** An address entered the map only through the directory's leader, which its replicas needed the addresses to elect.

**Fix.** `Addresses` keeps what a node says of itself, in a heartbeat or an application, for 30 s, and briefings pass that on once. Passing on only what was heard
first hand keeps an old address from going round. A node that finds no leader calls on the founders, whose addresses come from the options.

**Test.** `MishapsTest.aClusterWhoseDirectoryIsOnNodesThatJoinedStartsAtNewAddresses`. It cost nothing that was measured.

**Still open, with no test.** A new model tester started three founders and a joiner together at new addresses, with the default warm-up. The joiner began from its stored welcome, and `Admission.awaitFounder` asked only the
founders' old URLs, never `--join`. It kept a key that had been removed, and three of four shards stayed shut. Starting it after the founders answer avoids that.
