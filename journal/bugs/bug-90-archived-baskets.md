# Orders that were archived after the backup came back without their baskets

**What happened.** On three real nodes, 40 orders were accepted and archived after a copy of the data folders was taken. After a restore of that copy
and `recover`, all 40 read without lines or address, and a repeated key with another basket was accepted as a repeat. The archive's files had all 40 whole.

**Why.** Only a shard's slices say which files of the archive count, and the restored slices were older than those files. Recovery brought the orders back
from the providers, who know no basket. The files were never overwritten, since each is named by its checksum. But the orders were soon archived again as
they now stood, so the empty copies became the ones that count.

**The fix.** The catalog records the last timeline in which the archive was searched. While that is behind, the shard archives nothing. Its leader lists the
shard's files, leaves out those that the indexes name, and sends the orders of the rest to intake. A lost order takes its basket from there. One that no
provider listed, as after `--forget-lost-orders`, comes back whole but for its key. Until the search has ended, an order without lines is `unavailable`.

| Option | Why not |
|---|---|
| Write each edition of the catalog to the archive, and adopt the newest | Archives of 0.3.0 have none. An edition that a deposed archivist wrote can't be told from one that committed, and two histories can't be merged |
| Choose the files by the time of their writing | It needs no index to be read, but a wrong clock would lose baskets in silence |
| Search before the shard opens | An archive that is down would then keep the whole shop closed, for the sake of a few finished orders |

A backup that is older than the archive's label draws a new id, so a shard that has archived nothing searches every id in the store. Under another id it
only completes orders that it has, since the rest may be another cluster's.

`ArchiveTest.ordersThatWereArchivedAfterTheBackupComeBackWhole` fails without the fix.

**The search began late.** In seed 8505050 a lost order was still `unavailable` 10 s after its shard had opened, with a power cut in between. No answer was wrong, and the search itself was quick.
It needs a usable label, though, and each round of settling one waited 2 s, as did each question that a closed or leaderless shard left unanswered. The archivist then looked only once a second.
These waits are now 0.2 s, and a store that fails is still asked only every 2 s. The test above now demands the orders within a second of the recovery.
