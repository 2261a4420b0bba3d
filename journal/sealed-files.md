# Sealing finished orders into files that every replica shares

## The problem

At the normal load a shard takes 125 orders a second. After a week it holds 76 million, which is 12 GB, and a node with six shards holds 74 GB.
A model tester aged a node of 0.5.0 that far, and found that nearly every job grew with the history:

| Job | At a week, by the tester's extrapolation | Why |
|---|---|---|
| The purge | 148 GB written a day, so that an order is written 18 times | It merges every store whole, twice a day |
| A repair, even after an hour's absence | 30 minutes | No two replicas have a file in common, since each checkpoints and merges by itself |
| The backup | Everything, every day | The purge has replaced every file |
| An export of one minute | 90 minutes | Orders are sorted by customer, so it walks them all |
| A start | It reads every index, 3.5 GB | A page's checksum is known only once the whole index has been read |

## The roofline

An order and its key take 163 bytes on disk, and 211 uncompressed. A customer places 6.5 orders a day.

| | The least possible | This design, by arithmetic |
|---|---|---|
| Bytes written for an order | 163 | 211 at its checkpoint, 165 in one merge, 163 when it is sealed, and 163 when the day is gathered: about 700 |
| Cold reads for a page of 20 | 1, if a customer's orders were rewritten together for ever | About 3 for the present day and 3.5 for earlier days |
| Cold reads for a new key | 0 | 0 for a UUIDv7, and 0.04 for any other key while its filters are in memory |
| Bytes copied after an hour's absence | 73 MB a shard | That, and up to 96 MiB of unsealed rows. If a day ended meanwhile, that day's 1.8 GB |
| Bytes read at a start | 0 | The unsealed rows' indexes, and a list with 120 bytes for each sealed file |
| Bytes rewritten to erase a customer | 7 KB | One file of orders and up to seven of keys for each day |

## The options

They were compared by argument.

| Option | Verdict |
|---|---|
| Keep one engine, and purge only the files that hold an erased row | The oldest file is nearly the whole store, and holds every customer. Replicas still share no file |
| Intake moves finished orders to a second store of its own | Every rule that reads an order or a key would need a second path, as it has for the archive, and so would splits and recovery. Most bugs of 0.5.0 lay where two features met |
| The leader writes the files, and sends them | It doubles the traffic between nodes, and a follower can't go on until it has them |
| Each replica seals by the order's time, whenever it likes | One refund between two replicas' turns makes their files differ, and nearly every file would have one |
| Seal once a day, as the tester proposed | The day's rows are the replica's own, so an hour's absence copies up to 11 GB a node, and each purge rewrites them |
| Seal every hour, and never again | A page of 20 takes 20 reads |
| **Seal below the store's interface, at an entry of the log, about hourly, and gather each day's files once** | Chosen |

## The design

**Sealing changes no row.** It only moves rows from a replica's own files into a lower tier, and `get` and `scan` read through both. So refunds, erasures,
splits and recovery write rows as they always did, and a newer row hides a sealed one. If two replicas ever seal differently, that costs a copy and never an answer.

1. **A cut.** When 96 MiB of orders and keys have been checkpointed, the leader begins an entry with a *cut*. Every replica checkpoints at exactly that entry, and marks the file in its manifest.
2. **Sealing.** In the background, each replica merges its files up to the cut. Finished orders and keys go into *sealed files* of about 10 MB, and all else stays in one file of its own.
   A sealed file holds one range of one table's keys, and so a range of buckets. It is named by the SHA-256 of its bytes. One cut's files of one table are a *run*.
3. **Gathering.** Every 24th cut also takes the runs since the last such cut, and makes one *final* run of them. A final run is never merged again.
4. **Late changes** are ordinary rows, and are sealed with the next cut. The older version stays hidden where it is.
5. **Deletes and erasures** must leave the disk. Any merge that reaches a replica's oldest file first rewrites just the sealed files that hold a deleted or erased row. A file that lies within a deleted range is dropped unread.
   The result depends only on which rows are left, so replicas that do this at different times end with the same files. The purge is such a merge, and now rewrites about an hour's rows.
6. **Snapshots** link the sealed files that the replica has, and fetch only the others.

A cut is advice. A replica that has no room to seal merges across it, and is alike again once the day is gathered.

### What a read skips

A sealed file is a sorted file with larger blocks and a smaller filter, and is opened, off the loop, when a read first needs it.

- The list of runs has each file's first and last key, and its rows' earliest and latest time.
- A file of orders has a filter of customers only. A list opens older runs only while its page is not full.
- A file of keys has a filter of whole keys only. A key that is a UUIDv7 skips every file whose keys are all dated earlier.
- A file of orders also lists its customers by minute, so that a search by time reads only their blocks.

## What was measured

The machine was shared and busy, and each figure is one run unless a range is given. Trust the bytes more than the times.

### Bytes written

`bench/aged/Grow.java` gives the real engine a shard's checkpoints, with a purge twice a day and no archive. This shard was an eighth of the full size, as were its cuts.

| Bytes written for each stored order, after | 0.5.0 | Sealed |
|---|---|---|
| One day | 931 | 835 |
| Two days | 1,090 | 838 |
| Four days | 1,407 | 844 |
| Seven days | 1,882 | 866 |
| Stored for each, after seven days | 159 | 168 |

A shard of the full size wrote 830 in its first day. The average order is 3.5 days old after a week. One that stays for seven is written 771 + 14 × 159, or about 3,000 bytes, on 0.5.0. Sealed, it is not written again after its first day.
I had counted 700, and had left out that an hourly run is larger than a final one. It holds few orders of any one customer, so their addresses don't compress, and it takes 211 bytes an order.

### Real nodes

Three nodes shared three cores with the load and the simulators. They had one shard of 12 million orders, which is a sixth of a week's, from `bench/aged/run make`.

| | 0.5.0 | Sealed |
|---|---|---|
| A purge | 110 s, and 2,026 MiB written on each node | 8 s, and 229 to 262 MiB with the log's new segments |
| A node returns after the log has moved on | It had missed 20,000 orders, and wrote 1,835 MiB in 50 s | It had missed 442,000, which is an hour's, and wrote 84 MiB in 11 s with its start |
| A lost disk, on idle nodes | 1,944 MiB in 44 s, at a steady 48 MiB/s | 1,911 MiB in 12 s, and in 19 s with the source's cache emptied. Both ended at over 200 MiB/s, after a slow start |
| A lost disk, beside 800 orders/s of `flash` | | 1,758 MiB in 29 s. The accepts' p99 was 38.2 ms, and 38.4 in the run before it |

A store that 0.5.0 had written was sealed 150 s after the cluster version was raised, beside 500 orders/s. Two replicas wrote the same files.
`verify`, 200 customers' old orders and keys, and the export of one minute passed on both clusters afterwards. No rebuild has been timed beside a sale at its full rate.

| Change to the rebuild | MiB/s on idle nodes, once it had got going |
|---|---|
| 0.5.0 | 48, which was its limit |
| A limit of 256 that falls with the loop's load, and chunks of 15 ms of the pace | 150 to 165 |
| Writing one chunk while the next is fetched | 175 to 230 |

### Lists with a cold cache

A read that misses the page cache is dropped, and starts again once its block has been fetched. A page of 20 did so for each of about seven runs. `ListFetch` now brings the rest of the page from all runs in one trip.
One pinned node with 12 million orders took 700 orders/s of `flash`, while its files were evicted twice a second. There was time for one run each, so the size of the gain is uncertain.

| | µs of CPU an order | Of which on the loop | Disk reads an order, with its lists | Lists' p99, ms |
|---|---|---|---|---|
| One block for each trip | 922 | 570 | 2.01 | 168 |
| One trip for each page | 819 | 446 | 2.15 | 55 |

## How it is checked

- `SealedFilesTest` compares every kind of read with a model, through late changes, erasures and deleted ranges, and requires a follower that checkpoints and purges at other times to end with the same files.
  It also cuts the power, fails a call and fills the disk at each step of a gathering.
- `SealedReplicasTest` has a group of three with lost disks, damaged files and a node that is given away in its absence. `SealingIT` has real nodes.
- Seeds of 32 billion seal every few orders, beside all the other faults but flipped bits. At the end each waits for a purge, and requires all replicas' files to hold the same rows.

### Why replicas' files differed

In the first 215 seeds, the replicas of 27 of 349 stores ended with different files. Those were compared at once, and only by name. I took 100 seeds of the same range, and compared both names and rows before and after a purge.

| | Stores with sealed files | Whose names differ | Whose rows differ |
|---|---|---|---|
| At the end of the seed | 167 | 33 | Not compared, since replicas checkpoint at different times |
| After a purge | 145 | 2 | 0 |

So nearly all had only not pruned yet. In the other two I listed the files' rows. Each replica had the same live rows, and one or two had an extra hidden version of a key that had been deleted and then written again, as its order came back from the archive and left once more.
A replica that prunes between the delete and the write drops the old version, and one that merges both first never sees the delete. The unit test had missed that, since no deleted key ever came back in it.
It is no bug: the version stays hidden, an erasure or the next delete takes it, and until then a repair may copy one more file. So step 5 above holds only for rows that don't come back.

## What I nearly got wrong

- **A key that is dated years ahead was stored as undated.** A look-up by its date would have skipped its file, and charged twice. It now has a mark of its own. Keys of earlier releases have no date, and are never skipped.
- **Final files without any filter,** as the tester proposed, would make the list of a new customer read one block for each day of history. A filter of customers costs 0.3 bytes an order.
- **A search that skips a newer run can meet a row's older version.** So it drops every sealed row whose own times are outside its span.
- **The keys of archived orders** would have stayed in the replica's own file, and been rewritten every hour. Their table is sealed too, and an epoch's files are dropped unread.
- **Cutting by the clock** would give a quiet shop a run for every day, however few orders it had. Cuts go by bytes, and need no clock.

## What is left

- **Orders leave for the archive with their run, but each still costs a delete.** [That entry](archiving-sealed-orders.md#the-bytes-of-a-whole-life) has the bytes.
- **A list of a customer with few orders asks every run,** so without an archive it gets slower by the day. The cure is to gather old days into months. [Open files have a bound](aged-clusters.md#open-files).
- **A new leader opens its sealed files on demand,** off the loop. Lists wait for that, as do orders whose keys are not UUIDv7s. Nobody has timed it on a slow disk.
- **Late changes widen the span of time of hourly files,** so the read of one old order may look into each of today's runs in which its customer has orders. A gathering puts them into a run of their own.
