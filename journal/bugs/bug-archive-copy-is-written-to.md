# A node that sees a copy of the archive moves orders there

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** The archive had been moved to shared storage, and one node started before the mount that hid the original. It archived its shards there. When its machine was lost, 44 of 115 new orders read 503 for good,
and so did 15 of 48 older ones, whose merged index had gone the same way.

**Cause.** A second node had to find the archive's label, but only once. A copy has that label, and orders were released on the writer's own read-back.

**Fix.** Before a batch counts, another of the shard's nodes must find its index in its own archive (`Witnesses`).

**Two nodes that shared one copy** were each other's witness, as a model tester of this fix saw by reading. On real processes 86 of 135 orders then read 503. A node that has the label and lacks the index now says so, and the batch then does not count. One that says nothing for 5 s is passed over. At first that
went for one that had just reported a file missing too, and a tester lost orders by taking its archive away for 12 s. Such a report now stands until that node finds a file or leaves the shard, or the writer restarts.
`aCopyOfTheArchiveThatTwoNodesShareGetsNoOrder` shows both cases.

**All nodes that shared one copy** still took it for the archive in 0.3.0, and we had written that nothing tells a copy from an archive that has been moved. That was the wrong question. A move is something that an operator
knows of and can announce, so it is enough to tell one place from another. Shard 0 now keeps the archive's *home* beside its id, and a node writes only there. The options for a folder's identity were these:

| Identity | Why not, or why |
|---|---|
| Device and inode | Each machine numbers a network mount's device for itself, and anew at each mount |
| The label's change time, which no copy can keep | A recursive `chown`, as Kubernetes makes at each mount of a volume, would stop archiving |
| A marker inside the archive that names its own inode, with nothing in the cluster | The original still vouches for itself after a move, and the original under a mount point was the very case that had been seen |
| **The label's inode, kept by the cluster** | It is the same on every NFS client. A copy has the same number only by chance, and a mounted bucket may have no stable one |

The announcement is an empty file in the new place, and not a command. Whoever moves the archive can write there, the log gives the name, and no route or key is needed. The name has the place's identity and the number of the move,
so it announces neither a copy of that place nor a later return to it. A clone of the whole disk keeps its inodes, and nothing inside it can differ from the original, so only the witnesses catch that.
`aCopyOfTheArchiveThatAllNodesShareIsNotWrittenTo` was expected to fail until then. Its set-up now gives the copied files other identities, and the older tests stand for clones.

**Test.** `ArchiveTest.aCopyOfTheArchiveThatHasItsLabelGetsNoOrder`.

**Cost.** Two reads of one byte and a round trip for each batch, and a new kind of message. Nothing is archived while neither peer can read the archive, or while any of the shard's nodes sees a copy or has been down since it saw one. A batch that nobody finds within a minute leaves its two files behind.

**A clone that all nodes see, and a lost file (K13),** are still open. Take a run in which all nodes see a clone and then the original again, and one in which they see the original, which then loses its newest files. Every call to the store returns the same in both.
In the second run the nodes must release the orders, or nothing would ever be archived. So they do in the first, and no check can help. Only a second copy in another store can, and none was built: the backup would need its own sweeps for erased data, and a way to put files back.

A model that wrote none of this tried to break that proof. It holds for a lost file, and for a clone at the same address. It does not cover a bucket of the same name that `archive-endpoint` is changed to, since the cluster knows of that change.
`other_endpoint_passes_for_the_archive.py` in [the finds](../../experiments/finds/gaps-and-restores/REPORT.md) showed that case. From cluster version 5 the home includes the endpoint, so a new one takes an announcement, and the old store is marked as left.
The endpoint had been left out when each node had its own, and it has been one setting for all since 0.4.0. Putting it into the bucket's identity would have been shorter, but would have made every upgraded cluster ask for an announcement. So it is a field of its own, which a cluster fills at its first look.
The price is an announcement when the same store gets a new address. `ArchiveMoveTest.aBucketOfTheSameNameAtAnotherEndpointGetsNoOrderUnannounced` had 8 of 10 orders at 503 without the fix.

The loss is now seen sooner. Each shard [knows its batches](../archive-provenance.md), and `RollCall` compares them with a listing, after a rest of a hundred times what that took, between a minute and an hour.
`ArchiveGapTest.aFileThatIsLostOrWentToACloneIsNamedWithinMinutesThoughNobodyReadsIt` shows it. That costs up to 513 listings a shard each time, and more where they have several pages. Damage, and files from before cluster version 5, still wait for the weekly check.
