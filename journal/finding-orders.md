# Finding orders without an index

Support needed the customer's id to find an order, and finance could not list a day's orders. An order's key is its bucket, its customer and then its stamp, so neither
question is one range of keys.

| Option | Cost |
|---|---|
| A second table, by stamp | One more row for each order, in the log, on three disks and in the archive. Old archives would need a rewrite |
| The customer in the id | Ids of up to a kilobyte, and no help for old orders |
| Walk the keys | Nothing for an order that nobody looks for. An export passes all keys, however short its span |

We walk. An id names its bucket, so a search by id passes one 65,536th of the orders, and it jumps over the rest of a customer who has many.

A step looks at no more than 2,048 rows. It then covers the same range in the archive as of the same transaction, so an order that is archived between two pages comes once.
The cursor is a key, and names no node or shard. It also carries the width of the next step, since a shard's work is wasted beyond where the archive fills the page.

A stamp looks like the time of acceptance, but it is ahead of it after a clock has been set back. Filtering by stamp alone would lose such orders from their day. A shard
therefore notes the largest lead of any order that it archives, and a search reads only the orders that this bound can't rule out.

## Measured

`larkspur export` ran beside `flash` at 6,250 orders a second, on three nodes of one core each and six shards. Each row is one run. The p99 is that of accepts in spans of 5 s.

| Run | Orders | Time | The command's CPU | Median and worst p99 in the 50 s before | During the export |
|---|---|---|---|---|---|
| No archive. The command built each page's tree, without the optimizing compiler | 1,004,308 | 79 s | 41 s | 43 and 91 ms | 47 and 268 ms |
| Archiving after 60 s. The command copies each order's text | 995,528 | 71 s | 22 s | 85 and 226 ms | 92 and 3,129 ms |

The aim was a million in a minute within the sale's limits, and neither run met it. The nodes were at their limit of 50 ms before the export began, and in the second run far past it.
We did not find out whether the export caused the stall of 3 s.

We meant to fetch pages ahead or walk several ranges at once, but first measured again, on seven cores that nothing else used. Each row is one run, and the p99 is that of single seconds.

| Build | Orders | Time | The command's CPU | Median and worst p99 in the 15 s before | During the export |
|---|---|---|---|---|---|
| a33903a9, no archive | 968,400 | 49 s | 21 s | 39 and 81 ms | 44 and 153 ms |
| After dda074c6, no archive | 972,654 | 25 s | 15 s | 23 and 45 ms | 23 and 28 ms |
| dcc3d9c0, archiving after 60 s | 967,188 | 43 s | 18 s | 39 and 251 ms | 36 and 281 ms |

So a busy machine probably explains the first 25 s. The likely cause of the next 24 is that a forwarded request no longer waits for its leader's tick, since a page is one or two of those. We did not time that change by itself.
The export's own code is unchanged. Pages in parallel would be faster still, but one at a time is what keeps the sale's p99 where it was. An export from S3 has not been timed.
