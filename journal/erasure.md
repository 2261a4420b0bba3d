# Erasing a customer

`grep` found names and payment tokens in a node's log, in its sorted files and, after `zstd -d`, in the archive. Nothing could remove them. We wrote the promise first: after the 202 no answer
shows the address or metadata of the customer's earlier orders, and within `--erase-within` no file of a node or of the archive holds them or the token.

## Rewriting, or a key for each customer

The usual advice is to encrypt personal fields under a key for each customer, and to erase the key. We did not build it, so its figures are estimates.

| | A key for each customer | **Rewriting** |
|---|---|---|
| A healthy order pays | A look-up of the key, and in a sale nearly always a new row of about 50 bytes that can never be archived. One encryption, and a decryption for each call and each of three reads. Ciphertext doesn't compress | One flag that is tested |
| The nodes' files | The key lies in the same log and files as the address did, so they need the same purge | A purge |
| Backups | They have the key, unless keys live in a second store with backups of its own | They expire |
| The archive | Nothing to do, which is the one real gain | A sweep |
| Orders of earlier releases | They are plain, so they need rewriting anyway | Covered |

## In the API

The first design kept a tombstone for each customer, and masked archived orders as they were read. Every look-up and every step of an export would have carried tombstones, for ever. Archived orders would have had no event in the feed,
and a waiting read would not have woken. Instead an archived order comes back to the nodes, as for a refund, and is erased by an ordinary change. Reads know nothing of erasures.

The order keeps a flag, and does not just lose the bytes. A slot's basket never changes, and a step whose undo waits out an outage has its own copy. Its next event would have written the address back.

Lists had relied on a basket being as large on the nodes as in the archive. With erased orders over large copies, the archive's page was full while the merged one was not, and the list ended early. It now goes on whenever the archive may have more.

A seed found a customer erased after a 409. The node had sent the first step again when its leader was lost, and the second try met a newer, unfinished order. That step now ends in 503 instead.

The interface refuses a customer with a failed capture. A dismissed capture reads `failed` for good, so that customer could never be erased. A dismissal therefore lifts the refusal.

## On the nodes

A purge that an erasure triggers would cost a cluster without erasures nothing. But the trigger misses too much: a node that gave the replica away and still has its entries, services with groups of their own, and
a feed event or an undo that is deleted days later. So each node purges by the clock. That also takes every finished order's payment token out of the log within a day, where a quiet cluster kept it for months.

The price is a merge of every store twice a day, at the merges' low priority, which a node without spare CPU puts off for 3.6 hours. In one run of `flash` at 6,250 orders a second, three one-core nodes purged 650,000 orders each, all at
once, in 13 to 14 s. The accepts' p99 in those seconds was 24 to 45 ms, and it was 24 in the run's median second. A store of many gigabytes has not been timed.

The log reuses its files, and a reused file keeps old bytes past its end. So deleting the old segments is not enough. The purge also leaves the current segment and the one that is prepared, and reuses none of them.

A snapshot brings its sender's dead rows, perhaps just after the receiver has purged. Installing one therefore makes the next purge due within a twentieth of the time. Merging at once would have competed with the repair.

## In the archive

Indexes name a file by its checksum and a block by its offset.

| Option | Why not |
|---|---|
| Write new files and indexes, and delete the old | A backup's rows name the old files. A restore would lose every other customer's orders in them |
| Overwrite the file in place, padded to the same offsets | One damaged write destroys the only copy, and a deposed leader's late write brings erased data back |
| **Put a replacement in a folder under the old name, with a table of where its blocks were** | A first read of it takes four requests and not one |

Each sweeper deletes only the file that it read, after reading back its replacement. Two at once leave two replacements, and never none. We first took that for harmless, but each may lack the other's erasures. A sweeper now
looks again after it has written, and erases in every version what any version has erased.

An index names only an order's latest copy, and nothing names what a crash has left. So a sweep reads all of a shard's files, at 121 bytes an order. At its pace of 8 MB a second, twelve nodes would sweep a billion orders in
21 minutes. Erasures wait for up to a quarter of the time, so that one sweep takes up to 4,096 of them.

A cluster that is restored from before its archive had a label draws a new id. It sweeps the old id's files too, once it has found one of its own orders there.

## A writer that stands still

A leader can copy orders, freeze, and write their file after the sweep. It can't delete that file itself, since a shelving whose answer was lost may name it. A sweeper can do the same with a replacement that lacks a later erasure.

| Option | Result |
|---|---|
| The writer reports each write, and the shard sweeps again | This was built first. A writer that dies before its report leaves the copy for good. It needed the last 100,000 erasures kept, and did not cover sweepers |
| List the files now and then, and sweep any new one | The copy exists until the next list, which is after the promised time. The lists and the erasures would be needed for ever |
| A lease that the writer checks before it writes | It can freeze after the check |
| A conditional write over an empty file, which a sweep deletes | A sweep that has listed the empty file can delete the full one, and that may be the only copy |
| **Begin an upload, then ask, then send the bytes. A sweep cancels every open upload** | The store itself refuses the late write, so the data is never there |

In a folder the upload is an empty `.partial` file, which the writer later opens without creating it. In a bucket it is a multipart upload of one part. Its id is kept in a small object beside it, so that a sweep needs only the ordinary list.
A file of orders so takes five requests to write, where it took one.

With its upload begun, the archivist asks its shard whether a sweep has begun for an erasure that its copies lack, or the shard has been split or recovered. If so it gives up. If not, any such sweep begins later, and
cancels the upload or lists the file. A sweeper asks the store instead, whether the version that it read is still there. Whoever deletes that version cancels the uploads of its replacements, and then looks again.

The price is that a sweep can cancel a sound upload, also one of another shard of its family. That writer logs a failure and tries again.

## How it is checked

`ErasureIT` finds a customer's texts in the log, the rows and the archive of three real nodes, erases, and reads every file until none has them. `ErasureTest` does the same for logs and the archive through a power cut and
each of the archive's faults, and restores a backup from before two erasures. Half of the seeds erase, all purge and sweep with a time of one minute, and each ends by searching every row for the erased addresses.

Two more cases of `ErasureTest` hold a writer up across a sweep, before its upload begins and after it has been cleared, and read the whole archive after every write. The first failed on the design with reports, and the second fails if the
sweep cancels nothing. `FileEraserTest` does the same to a sweeper, and `ObjectStoreTest` shows that a folder and SeaweedFS refuse a cancelled upload. `ErasureIT` also erases in both halves of a split whose archive is on SeaweedFS, and reads every object.
