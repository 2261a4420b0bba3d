# Getting finished orders off the nodes

At 3,000 orders/s and about 220 bytes a replica, twelve nodes each gain 14 GB a day. The hard part is not the copy but the list: a
customer's orders must be found among years of files, with a bounded number of reads and nothing on the nodes for each order.

## Where the index lives

Only the last of these was built. The others were turned down on paper, so their numbers are estimates.

| Option | Why not |
|---|---|
| A row on the nodes for each customer, pointing at a chain in the archive | In a sale nearly every order has a new customer, so it grows with the orders until 40 million: 0.35 to 1 GB a node. It would have kept new customers' lists up while the archive is down, which the chosen design does not |
| Sorted files of whole orders, merged as in an LSM tree | Merging deletes the only copy of old orders, while a deposed leader or a slow reader may still name it. That is the code most likely to lose data |
| One tree of indexes for a shard | Its largest merge would be tens of GB after a year, and would not survive a change of leader |
| **Orders written once, and only their indexes merged, in slices that split** | A merge is at most about a million keys. Nothing is deleted, at the price of replaced indexes that stay |

There is no index by time on the nodes either, which would cost every order a row. A sweep reads the orders in key order, three
times in an age, and so yields sorted batches, and finds orders from before the archive was turned on.

## Why nothing is lost

- One function deletes an order, and only at the version that was copied. It is asked to only after the shelving has committed, and
  that only after both files were read back.
- A file's name is its checksum, and it starts with random bytes, so each name is written once. Without those bytes, two leaders
  would write the same batch under the same name, and the later write could damage a file that already counted.
- The archivist is a client of the shard, with no rights from being its leader. Two at once are settled by the edition, so
  leases, terms and moves don't enter the argument. A late or repeated release deletes only a version that is in the index.
- A lookup is answered in the same transaction as the rows on the nodes, and names files that never change. So a list that races
  with a release sees each order in one place or both.
- The worst likely mistake is `--archive /var/archive` on machines that don't share it: every read-back passes, and the orders then have
  one copy on a node's disk. So a second node must find the label first.

## Finished is not the last word

I first took a final order with nothing owed for immutable. It is not: intake never hears that stock has released the goods, only
that it could not, and that can be days later. Such an event would have been retried for ever as poison. It now waits in a table
while the order is fetched back.

## Deleting frees nothing

The first run on real disks archived 9,673 orders and then refused the other 87,503 with `storage_full`, for good. RocksDB keeps
deleted rows until it merges the whole store, which takes more writes, which the shard was refusing. The simulation could not show
this, since its rows are in memory. The same run showed that a log of 32 segments of 340 KiB swells to 38 MiB under overload, since
a recycled segment keeps the size that it grew to. A small limit now gets eight larger ones.

With a merge of the whole store once a fifth of it was deleted, the rows stayed level, and the log became the trouble. On 64 MiB disks at 600
large orders/s, a node that had been frozen for 4 s caught up in one burst, and its log of 8 MiB swelled to 50. A log shrinks only as it is
written to, so the shard refused orders from 495 s until I ended the run at 790 s, with 224,652 accepted. Under `--disk-limit`, the excess of
a log that has stopped growing now counts as room.

## What it costs

One short pair of runs gave 13% more CPU, against a goal of 10%. In a profile of the small disks, most of the archive's share was lists, since each now asks the
archive: 11% of a node for the lookups and 5% for the scan that found the slice, against 5% for sweeping and writing. The scan became a search in memory, and each
reader keeps its decompressor.

At 2,000 orders/s, the readers' threads then took 21 µs an order and the writers' 13, of 540. Most lists have nothing archived, and the cached filters say so, but each
was handed to one of 32 cold threads to find that out. The loop now answers those itself, and the readers take 9 or 10 µs.

| Warm-up | µs an order, without and with | More by |
|---|---|---|
| 50 s | 473, 565; 500, 563; 575, 619 | 19, 13, 8% |
| 90 s | [Below](#the-runs-of-release-010) | |

In the third pair `perf` put nearly half of the difference in the compiler, and a seventh in `Gaps`: once the table of orders has deletes, each list notes a range
that it found empty, and each write searches those. That is still so. The compiler is still busier after 90 s, by 26 µs an order, so the longer warm-up does not explain
the better figures. More likely the machine was slower by then, and longer ticks hid more. One more run with the archive took 497 µs with a median accept of 57 ms, because a
build ran on its cores; it is left out.

## Amazon's documentation against the client

SeaweedFS passed a client that Amazon would not always have. A bucket with Object Lock needs `Content-MD5`, and a range past a file's end is a 416. The JDK's
HTTP client keeps five idle connections for 32 readers, and can lose a refusal's body after `Expect: 100-continue`, so the SDK's Apache client replaced it.

## The small disks, twice

The first run of `bench/small-disks 64 600 720`, on three cores, settled 410,076 orders and refused 10,674 as `storage_full`. Its 722 MiB of rows took 295 in the archive,
which is the ratio that the manual uses. After rows moved into slabs it was run again, beside a whole CI run, and refused 29,201. Why it refused more was not looked into.

## The runs of release 0.1.0

Three nodes, the load and the simulators shared three cores of a busy 32-core AMD EPYC guest. The pairs ran back to back, and each run passed `verify`.

```sh
LARKSPUR_ARCHIVE=$(mktemp -d) LARKSPUR_ARCHIVE_AFTER=15s WARM_S=90 bench/sale flash 2000 60    # and without the first two
```

| Nodes' µs of CPU an order: without, with | More by | Median accept, ms | p99 accept, ms | Median list, ms |
|---|---|---|---|---|
| 642, 683 | 6% | 11.4, 13.6 | 46, 62 | 10.6, 13.1 |
| 655, 688 | 5% | 12.9, 13.6 | 76, 76 | 12.1, 13.0 |

With `WARM_S=50` it was [8 to 19%](archive.md#what-it-costs). A busier node lengthens its ticks, which hides some of the cost, and it
has not been measured on a node at its limit. An order takes 121 bytes in the archive, and its indexes, replaced ones included, 77 more. A bucket's cost has not been measured.

`bench/small-disks 64 600 720`, on eight cores of that guest: three nodes of 64 MiB, each holding every order. Baskets have 100 lines, 70% are declined,
and orders are due after 3 s. There were three kills, two kills with a wiped disk, two freezes of 4 s, and three outages of the archive of 10 s.

| | |
|---|---|
| Orders | 391,549 accepted and settled; 29,201 refused with `storage_full`. `verify` passed |
| Archived | 300 MiB after compression, and 75 of indexes. At the 2.4 to 1 that these baskets compress by, that is about 11 disks of rows |
| The fullest disk | 39 to 48 MiB most of the time, and 55 at most |
