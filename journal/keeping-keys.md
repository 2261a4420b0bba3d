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

## Keys now expire where they are

Moving a key when its order left cost a read, a delete and an insert, and the new row was then checkpointed, merged, sealed and gathered like the first. [That was too dear](archiving-sealed-orders.md#the-bytes-of-a-whole-life) for the goal of 1,000 bytes in an order's life.

| Option | Verdict |
|---|---|
| Put the period into the key's name, and drop whole periods | Each new order with an undated key would look into nine tables |
| Mark the keys whose orders stay behind, and delete all other old ones | Recall and three paths of recovery put orders back, and one forgotten mark could charge twice |
| Delete a key at a fixed age, if its order has left | Simplest, and within the manual's promise. But an order that leaves late would lose its key at once, where it now has a window |
| **Sweep the old keys, and look for their orders in the same transaction** | Chosen |

Each epoch notes the newest stamp that has been archived. The next epoch sweeps the keys up to that stamp, which lie in the oldest sealed files. It reads the same buckets' orders of those times, which are nearly none, and deletes each key that has no order there and is due.
An order that leaves after its stamp has been noted writes the time into its key, so it too gets its window. So keys last as long as they did.

- **A sweep skips the newer sealed files, and so may see a key's hidden older row.** If that key has expired and been used again, deleting it would take the new order's key. So each candidate is read again by its name.
- **The first version never dropped a key on the simulation's engine.** A step was given up at its first miss of the cache, and tried again from the start at the next beat. It now goes on after each fetch, as a request does.
- Epochs' tables stay for the keys that earlier releases have moved, and empty by themselves. Release 0.5.0 finds a key that was left in place, but never deletes it. On one real node I went from 0.5.0 to this build and back twice. Each release returned the orders of both releases' keys, and 0.5.0 refused the UUIDv7s that this build had dropped as expired.
