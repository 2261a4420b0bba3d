# Checkpoints and compaction on one core

This entry is about RocksDB, which [sorted files have since replaced](finished-orders.md).

A sale leaves 7.5 million orders on a node, under random keys, and the node has one core for its loop and for RocksDB. Clients saw
spikes of latency about every 30 s, which was the age at which all of a node's checkpoints fell due.

## The loop must keep its core

A small harness ran a loop that used 65% of one core, applied 6,000 orders/s to one store, and checkpointed it every 5 s, for
100 s. The table gives how late its 1 ms ticks finished, in two runs each, side by side.

| | p99 | Worst |
|---|---|---|
| A write batch, a flush, and leveled compaction, all at normal priority | 149 and 190 ms | 217 and 264 ms |
| A sorted file written at a third of a core, and universal compaction at the lowest priority | 4.9 and 5.2 ms | 17 and 17 ms |

The scheduler gives a second busy thread half of the core, and the loop needs more than half. The changes were measured together.

- Compaction has a low priority, since reads slow down only a little while it waits. With its thread taken away, the 65th
  checkpoint waited, and went on when the thread came back. Ingesting a file would not wait, so an empty write comes first.
- Checkpoints are paced instead. At a low priority, an overloaded loop would starve the checkpoint that it is waiting for.
- RocksDB's flush thread can't be paced by us, which is why we write the file ourselves. It saves next to no CPU: I had expected it to.
- The Java binding's file writer has no range deletes, so those go first, in a flush of their own.
- Each store now draws its next checkpoint between two thirds and all of its limits. The limits of age and of log were doubled,
  so a restart may apply twice as much log. That was not timed.

## How lazily to merge

`GrowthBench` with 2 stores of 2.5 million orders, and 31,250 orders in a checkpoint. CPU for one replica, from one run each. The
reads are the range over the last four of eight reports, since they depend on how many runs a store has at that moment.

| Compaction | Checkpoint, an order | Background, an order | New key | A customer's list |
|---|---|---|---|---|
| Leveled, through the memtable | 1.0 µs | 6.8 µs | 0.8 to 1.7 µs | 15 to 33 µs |
| Universal, 6 runs | 2.3 µs | 3.6 µs | 0.2 to 0.4 µs | 10 to 15 µs |
| Universal, 10 runs | 2.1 µs | 3.4 µs | 0.2 to 0.4 µs | 10 to 18 µs |
| Universal, 16 runs | 2.7 µs | 2.1 µs | 0.3 to 0.4 µs | 14 to 34 µs |

The universal rows also have the two filters below. A run costs a list about 1 µs even when its filter says no, so we chose 8.
I had guessed 30 µs an order for leveled compaction, and it was under a quarter of that. The price of universal is a second
copy of one store while it is merged whole. Two sales of 180 bytes an order are 2.5 GiB, and with that copy and the log, 4 GiB.

## Reads that find nothing

The harness makes RocksDB look cheap. In a real node its code and data have left the cache between two reads, and look-ups of new
idempotency keys cost 21 to 34 µs an order, in nearly empty stores. A Bloom filter in the heap answers with one word. Only
a leader builds one, by reading the table during a checkpoint, so there is nothing to store, replicate or recover.

A list reads a block from every run that might have the customer. Order keys now start with four bytes of the customer's hash, and
each file has a filter on that prefix.

Not done: a list still costs a node 40 to 50 µs, a third of it to open and close RocksDB's iterator. A kept iterator would hold
merged files on disk, and its upper bound would have to be changed in place. No run had less memory than data, so the cost of
reading the disk on the loop is unknown.

## The runs of release 0.1.0

All on a busy 32-core AMD EPYC guest with ext4.

One node's six stores, filled with made-up finished orders of two rows each. Times are CPU, for one replica. After `mvn package`:

```sh
java -Xmx300m -cp "runtime/replication/target/test-classes:cli/target/larkspur/lib/*" -Djava.library.path=cli/target/larkspur/lib/native \
  larkspur.storage.GrowthBench /tmp/growth 6 2500000 31250
```

| Orders on the node | Checkpoints, an order | Compaction, an order | Look-up of a new key | A customer's list | Disk, an order |
|---|---|---|---|---|---|
| 3.75 million | 2.2 µs | 2.7 µs | 0.4 µs | 13 µs | 173 bytes |
| 7.5 million | 2.1 µs | 3.4 µs | 0.3 µs | 12 µs | 171 bytes |
| 15 million | 2.0 µs | 3.7 µs | 0.7 µs | 17 µs | 169 bytes |

That process peaked at 376 MiB of memory, and every file was in the page cache. Opening its stores again took 0.5 s.

| Case | Result |
|---|---|
| Disk for a finished order of `flash` and its key, on each replica, after 150,000 orders | 208 bytes |
| 100 idle [stores alone](../experiments/stores/README.md), once the JIT has settled | 1.6 to 2.0% of a core |
| A blank node fetches 1,291 MiB with a 192 MiB heap, under 1,000 orders/s | 35 s |
