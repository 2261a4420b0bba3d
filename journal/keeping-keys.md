# Keep a client's key for as long as its order

## The problem

In 0.1.0 a key moved to an epoch when its order became final, and epochs were dropped after one to two windows. With
`--key-window 15s`, the same request sent 34 s later made a second order, although the first could still be read. Forgetting the
key saved about a sixth of the order's bytes, and without an archive the rest stayed for ever anyway.

## The options

| Option | Verdict |
|---|---|
| A longer default window | Only moves the day on which a shopper is charged twice |
| Keep every key for ever | The nodes' disks would grow without bound even with an archive |
| Put keys in the archive | Every new order would have to ask the archive, so its outage would stop the sale |
| Leave the key's row where it was inserted, and move it to an epoch when the order is released | Chosen. It also takes a read, a delete and an insert off the path of every order |

The final order keeps the key's 14-byte digest, so that the release can find the row. Two runs of 150,000 `flash` orders with one
seed took 188 bytes an order on 0.1.0 and 208 now, of which the key's row is 38. The limit is 300. CPU was not measured.

The archive's copy leaves the digest out. An order that late news fetches back therefore has no key to move when it leaves again,
and its window runs from the first time. Giving it the key back could only work sometimes, since the key may be gone by then, or
belong to a newer order. The release also compares stamps, because an archivist of 0.1.0 would copy the digest.

## Keys that 0.1.0 put in epochs

Those rows have a stamp but no customer, and their orders have no digest, so neither can look up the other. Matching them in memory
bucket by bucket is unbounded, since one customer may have any number of orders. So `EpochCheck` lists the keys by stamp in a table,
and then reads the orders, 1,024 rows a step. The epoch is not dropped until it has finished.

The first plan was to do that once, and to stop looking in the epochs on shards that had never archived. Both are wrong during a
rolling upgrade: a node of 0.1.0 can lead a shard again after the pass, and file more keys. With the shortcut those keys would have
been missed even inside their window. So the new code marks the rows that it files, reads every epoch once before it drops it, and
always looks in the epochs, as 0.1.0 did. With no archive they are empty, and a Bloom filter answers.

The table of keys can now pass the four million rows up to which it gets a filter in the heap. RocksDB's own filters then answer,
as they did for a full epoch before.

## What we saw

A real cluster of 0.1.0 with a window of 15 s took 3,003 orders, and was then upgraded and took one more. Seven windows later, keys
from before and after the upgrade returned their orders. The epochs were empty and 3,003 keys were kept: all but the one that 0.1.0
had already forgotten. With `--archive-after 30s --key-window 10s`, a key returned its order after 28 s and 38 s, and made a new one
after 73 s.

The first version of `GrowthTest` with an archive sold without a pause, and the orders on the nodes kept rising: 810, then 1,925
four windows later. The simulated archive writes batches of 1,500 bytes and can't keep up with 200 orders/s, so the test sells in bursts.
