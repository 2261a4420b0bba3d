# A new era hid the rest of its entry from the leader's map

**Found by** the lead's sweep of seeds: a node died on news that named a seat past the end of its list. The cause was found by reading, and the seed itself was not
played again, since it had shifted.

**Cause.** The fix for restores made a new leader write an era, and copied the map for its own node at that moment. A change later in the same tick shared the era's version,
so its news counted as old, and the row never reached that node or those that it briefed.

**Fix.** The copy is made when the entry is sealed. Test: `KeeperTest`.
