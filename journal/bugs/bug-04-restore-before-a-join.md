# A restore from before a join lost the orders accepted after it

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three nodes were backed up, grew to six, and were restored. The founders took orders, then adopted the later map of the three others and
deleted the replicas that it put elsewhere. With one such node, the map could name a node that had no seat, and nodes halted.

**Cause.** A map was trusted by its version. After a restore the versions are used again.

**Fix.** The directory's leader begins an era at each cold start, and maps carry their eras (`History`). A node whose map has parted from a confirmed
node's stops. Start gates pass memberships on too, so their messages carry the same stamp and pass the same screen.

The hard part is the time before the era has committed. A node with one old disk and a node of a restored cluster see the same thing: a later map that
follows from theirs. `Vetting` tells them apart by who offers it. Every node that held a replica is in a backup, so a later map from one of those is true.
A stranger must be confirmed, or wait a minute. And no map is taken that records a change of members which a group at work here never made.

**Wrong guesses.** Holding all shards until the directory had spoken would have made orders wait for the directory, and its time-out left the same
hole. Letting the higher version lose would have let three stale founders stop the real cluster, so the younger history loses. The first version trusted a
node that was drained after the backup, since the restored map lists it. The test with such a node hung at the gates. A node that holds nothing by its own
map is now never followed unconfirmed.

**Tests.** `IdentityTest`: joiners started before, with and after the founders; a leftover that returns after a restart and growth; each of four nodes drained since.

**Cost.** One entry in the directory at each cold start, and about 12 bytes in the map for good. A node whose saved map is behind fetches the map before its gates
go on. If the leftover nodes run alone for a minute, or hold the whole directory and start first, the restore is void rather than refused: the others
follow them as old disks would.
