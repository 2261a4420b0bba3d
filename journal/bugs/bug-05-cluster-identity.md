# A cluster had no identity

**Found by** an independent model tester who checked clients' records on real processes. The journal had reasoned about it before, and had
called the window short. It was not: drained founders on empty folders served a second cluster for as long as they were watched.

**How it showed.** Founders on empty folders became ready, old orders read 404, and their keys charged again. Another cluster's folder with the
same secret and shape was taken, and its orders were served. An empty `log/` switched off the one guard, which asked the archive.

**Cause.** Every node derived the founding map from its options, so a first start and a start after a loss were the same thing.

**Fix.** `larkspur init` draws an id on one folder. A node without an id holds its start gates until a peer gives it the id with the map. The id is in
the peers' greeting, in every message of the directory and of a start gate, and in the answer to a join. A folder of an earlier release is marked
`upgraded`, and its directory draws the id at its first start. A thread watches the lock file and `log/`, and halts the node if either goes.

**What was tried on paper and dropped.**
- A flag such as `--new-cluster` stays in the unit, and founds again on the day that the disks are missing.
- Formatting every folder with one id, as Kafka does: three folders that are formatted again are a second cluster with the right id.
- Learning the id only over HTTP from the other founders: a founder whose peers have all joined later would wait for ever. So it comes with the map.
- Deriving an old cluster's id from its secret and shape gives the two clusters of the bug the same id.
- Trusting `cluster-id` alone: `rm -r */` leaves it. A folder with no replica and no map loses its id unless `init` has only just made it.

**Tests.** `IdentityTest`, `DataFolderTest`, and `StartingIT.onlyInitFoundsAClusterAndItsNodesTakeNoFolderOfAnother`.

**Cost.** One more command for a cluster that is started by hand. The peer protocol is version 3, so the upgrade needs all nodes stopped. A node on an empty
folder waits up to 5 s more if no peer is confirmed. Two folders from before ids can't be told apart until their clusters have started once.
