# Which lists call the archive's store

## The problem

[On twelve machines](where-the-time-goes.md#whole-machines-in-three-zones), nearly every list waited for the archive's store, and that swamped the store.

A shard already asked for no look-up if it had archived nothing, or if the page was full of newer orders. So the lists that waited "before anything had been archived" have no explanation in the code.
Most likely orders had been archived: those nodes took their disks for nearly full, and such a node archives at an age of 10 s. That was not checked, since the machines were gone.

Every other list went to the node that took the request, which could rule a customer out only from the filters in its cache of indexes. That fails in three ways:

- The cache held 512 blocks, however small. With 192 shards and about four indexes each, the roots alone are more.
- Each batch writes a new index, which every node then fetches for itself.
- A leaf's filter has 1,024 bits for 128 keys, and so errs in 3% of cases. With four indexes, one stranger in nine costs a call even if all is cached.

## The options

They were compared by argument.

| Option | Verdict |
|---|---|
| A cache that fits | It leaves the other two causes, and no cache fits a year's archive |
| The shard's leader does the look-up | Each index is then cached once, but the filters still err, and every change of leader starts cold. It also needs a new message |
| The shard asks its [row of departures](archive-provenance.md) | It has been written since 0.5.0, but customers share it by three bytes of their keys. Once 20 million customers have archived orders, 70% of the rows exist |
| **That row also lists the fourth byte of each of its customers** | Chosen. It errs only if two customers have the same CRC-32, which is under 1% with 40 million. It adds about 4 bytes to a row, and one read of a row to a list that is not full |

The cache is now bounded by its entries too, and takes as much memory as before.

## Why no order is left out

- One function deletes an order from the nodes, and it writes the row of departures in the same transaction. An order that is shelved and not yet released is listed from the nodes.
- A shard that had archived before it began to keep notes, as under 0.4.0, rules out nobody.
- A row gets its list of customers only if it is begun at cluster version 6, since a leader of 0.5.0 would release more orders and leave the list as it was. A row without a list covers all its customers for good. One with a list is kept up at any version, since a new leader may not have heard of the raise.
- A split divides the rows by bucket, as it does the orders, and a restore brings both back as of the same entry.
- The reply still has a look-up, which only names no slice. So a recovery withholds the same lists as before, and a node of 0.5.0 finds nothing to read.
- An erasure must also reach copies that were never released, so it looks everywhere, as do exports.

The search for [a dropped key](searching-for-a-dropped-key.md) takes the same way, since a key is dropped only after its order has left.

## What was measured

`ArchiveTrafficTest` counts the store's reads on nodes that have just restarted. The lists of 101 customers with nothing archived cost none, and one of them shares a row with a customer who has archived orders. Such a list is also answered while the archive hangs.
Both tests fail if the shard rules out nobody. No fleet had run with the change when this was written.

## What is left

A customer who has archived orders, and too few newer ones to fill the page, still costs a leaf and a block of orders, and often a branch. With the default `archive-after` and the normal load that is rare, since the average customer has 45 newer orders.
It is not rare in `bench/fleet`, which archives after two minutes. By arithmetic, 32% of the lists of `flash` need the archive once 10 million orders are there, and 59% at 30 million.
