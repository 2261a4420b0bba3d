# Folders that lie under the mount points pass for a power cut (partly fixed)

**Found by** an independent model tester of the operator's tools, by reading (K5). It was then reproduced in the simulation, and on real processes.

**How it showed.** All of a shard's nodes started on old folders without `restore`, as before their disks were mounted. Later orders read 404 until a provider or the backup objected, which might be never.

**Cause.** Requests waited 3 s for the providers, and not at all for the backup's store. The nodes also never compared what their folders remembered of each other.

## Fix 1: a shard answers no 404 until every witness has answered

A cold start clears `vouched` in the group's fence row, so the doubt outlasts its leader. It goes once every region has taken the fence, the shard's other groups have too, and the backup's store, if there is one, has shown no later history.
Until then a 404 and an export become 503. Orders are accepted and are read by their ids as before, and `recover` keeps them if the shard then closes.

| Option | Why not |
|---|---|
| Hold every request until the witnesses answer | A power cut during an outage of payment would stop sales |
| Withhold only the 404 | An export without the order denies it too, and a storefront that reconciles by one would act on that |
| Withhold customers' lists too | I built that, and undid it. The shop's test restarts all nodes while payment is down, and its customer no longer saw any order, against the brief |
| Stop waiting for the store after some time | A mount that is missing is the likeliest cause of both the old folders and the silent store |

## Fix 2: a majority of folders that are known to be old does not start

Each replica stores the last epoch in which it passed its gate, and then tells its peers, which store it too. A gate's answer carries that account. A disk that lacks an epoch which a peer has of it has gone back, and no gate opens while most voters' have (`OldFolders`).
`/readyz` and the log name the nodes. The operator mounts the disks, or marks the folders with `restore`. This needs no provider, so it also covers orders that none has heard of.

My first design compared the epochs that the gate already keeps. Those rise at every start, also at one that is kept out, so the true disks would have looked old once they were mounted. `old-folders.pml` fails in just that way with `EVERY_START_COUNTS`,
and has no violation in 4,078,532 states without it. I wrote it after the code. The rule only keeps gates shut, so the other models' safety stands. The second design took any Raft message for the sign that a peer takes part, but two followers send each other none.

The accounts are votes of logs without entries, as epochs are, and the messages only gain fields. Release 0.4.0 passes over both and counts as a sound disk, so at first neither waited for cluster version 5. [That was a bug](bug-second-upgrade-is-held.md), and both now do. Fix 1 had [missed a split's division](bug-copy-within-a-division-denies-orders.md).

**Tests.** `SilentWitnessTest`, and in `IdentityTest` `aTrioDoesNotServeFromFoldersThatLieUnderItsMountPoints` and `twoOldFolders…`. On real processes, `silent_witness.py` and `folders_of_different_starts.py` in `experiments/finds/old-folders/` (at commit 185d7e7a).

**Cost.** After most of a shard's nodes have restarted together, its exports and reads of unknown orders answer 503 for as long as a provider or the backup's store stays down. Each start of a replica costs four more messages and three small records.
Copies that were taken node by node, with restarts between them, must now each be marked.

## What is left, and why

**An order that no witness has.** In run A all nodes are copied at time t and lose power. In run B they go on, accept an order whose call payment never stores, with no backup or before the next segment, and are then started on the copy.
The folders, the providers' tables and the store are equal in both, so the nodes answer alike. In A, exports must come back by themselves. So B's exports and lists lack the order. The only way out is a write to a witness before each 202. At payment that ends sales in its outage.
At the store it is `--backup-wait`. A mark at the *warehouse* for each batch of orders that payment has not taken would narrow this to an outage of both, and was not built. Folders of one start, or of which only one is known to be old, give fix 2 nothing to see.
`SilentWitnessTest.noExportLeavesOutAnOrderThatNoWitnessKnows` is expected to fail.

**The status of an order that the copy has.** Take A as above with both providers down afterwards, and B in which the order was charged before the rollback. Again the nodes see the same. In A the brief demands that the order shows its attempts, and then `stuck` and uncharged.
So B shows that too, until a provider answers. `anOrderOfTheCopyDoesNotGoBackWhileTheProvidersAreDown` is expected to fail. A must also serve lists, so B's lack the later orders (`noListLeavesOutAnOrderThatOnlyPaymentKnowsWhilePaymentIsDown`). For the same reason a lost order's key gets a second 202, and recovery cancels that order.

Two more cases were only read in the code. A cluster's very first start waits for no witness, or a new cluster with payment down would list nothing. And a 404 that the archive gives is not withheld, which matters only if the store stays silent until orders from after the start are archived.

## Second reading

A model that wrote none of it tried to break these proofs. They hold for exports, lists, an order's old status and a repeated key.

**The first does not hold for a read by id,** which is what `anOrderThatNoWitnessKnowsIsNotDenied` asks. The runs differ in the request: in B a client shows an id that nobody was given in A.
An id has a stamp, so a shard could store the span from its last stamp to each cold start, and answer 503 for an unknown id within it. In A that would refuse only ids that were made up or never confirmed, though for good, and it rests on clocks that don't go back.
The order would still be lost, but not denied. [That is now built](../gaps-in-a-history.md), and the test passes.
