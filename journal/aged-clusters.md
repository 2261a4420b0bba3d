# Making a week of orders in minutes

Filling a week through the API takes 20 hours of 60 cores. `bench/aged/run make` writes the sealed files directly, with the product's own writer, from the orders of a short real sale.

| Choice | Why |
|---|---|
| The load's own customers own the orders, 45 each | The first tool gave them to other customers, so the load's lists stayed nearly empty. A smaller store has fewer customers, and not fewer orders for each |
| A customer's orders in a period depend only on its number | Each period and table is written on its own thread, and both tables agree without sharing anything |
| Seven final runs and twelve hourly ones | That is the average shape of a store. For release 0.5.0 it writes twelve ordinary files |
| Replicas share the files as hard links | Three full-sized replicas take the disk of one. They also share the page cache, so the measures of cold reads evict it |
| `verify --accepted-from` ends each list at the first old order | No ledger knows those orders. The tool checks them itself: all orders of 200 customers, one key of each, and the count and total of one minute's export |

The shard's count of accepted orders is raised too, since the archive's sweep sizes its steps by it. That count is a row, so the nodes are killed once their checkpoints have caught up. A clean stop elects new leaders, which write the row again.
