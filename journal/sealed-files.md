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
