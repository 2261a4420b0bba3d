# Simulators that carry a whole sale

## The problem

On one machine `flash` collapsed at 17,500 to 20,000 orders/s while the nodes had CPU to spare. At 6,250/s an order cost the two simulators 290 µs and the load 128, against about 200 for the nodes.
So the tools alone would need over ten cores for a sale. Worse, payment's loop and its writer took over 40 µs each, and one thread has only 40 µs for an order at 25,000/s.

`Throughput` then gave the payment simulator 48,000 calls a second by itself, on three pinned cores of a virtual AMD EPYC. That is a sale's rate, with the sale's latencies. It fell behind within 20 s
and began to answer 503. There were two causes.

## The store

RocksDB took about 110 of the 290 µs: 54 to write, 43 to flush and 13 to read. Half of a flush went on sorting keys that nobody reads in order.

| Option | For | Against |
|---|---|---|
| Tune RocksDB | Little code | Each of its memtables sorts, at the write or at the flush. Not built |
| The nodes' own sorted files | No new code | They sort too, and a witness that shared the pipeline's storage would share its mistakes. Not built |
| **One file that only grows, and an index in memory** | Nothing is sorted or written twice | About 600 lines. Memory and the time of a start grow with the ledger |

A batch is cut into blocks of 8 KiB, which are compressed and appended with one write. The index names blocks, and not rows:

- Keys and orders have hash tables of four bytes a slot. A full table is never rebuilt, and the next one begins.
- Ledger lines come in order, so each block notes one number.
- Positions are read only by a recovery, and come nearly in order. So the index has only each caller's lowest and highest in each run of 512 blocks.

That took the two simulators from 290 to 208 µs, in one run each. I had expected payment's loop to gain too, but it stayed at 43 µs, since each capture now
decompressed a block to find its authorization, at 9 µs an order. So the latest blocks with keys stay in memory. That step was not timed by itself.

## The collector

With the new store the simulator kept up, but a fifth of its answers were still late. The young generation was 1 GiB, on the reasoning that calls in flight are copied at each
collection, so that rarer ones copy less. But a call lasts about as long as that generation took to fill, so each was copied anyway, and all 75,000 at once.

| At 48,000 calls/s, one run each | Cores | Pauses | Answers over 20 ms late | Kept up |
|---|---|---|---|---|
| RocksDB, young generation of 1 GiB | 2.7 | Not logged | 45% | No |
| The file | 1.9 to 2.0 | 250 ms, every 1.7 s | 21% to 22% | Yes |
| The file, ZGC | 1.8 | Stalls of 1.3 s | 38% | No |
| The file, 96 MiB, promoted at once | 1.8 | 23 to 35 ms | 8% | Yes |
| **The file, 48 MiB, promoted at once** | 1.9 | 9 to 19 ms | 2% | Yes |

After 2.6 million calls the folder had 791 MB and a start after SIGKILL took 5.8 s. RocksDB had 959 MB, and took 7.5 s. The file's start grows with its size, and RocksDB's did not,
so a region that has taken a whole sale would need about two minutes. That was not run.

## A whole cluster

Six nodes had a core each, and the load and both simulators shared eight. One climb of `flash` went to 25,000 orders/s with no collapse, and every order of its steps was accepted.

| Orders/s | Nodes' cores | Load's | Simulators' | Accept p99, ms | The load's own lag, p99, ms |
|---|---|---|---|---|---|
| 16,000 | 3.3 | 2.0 | 3.0 | 41 | 10 |
| 20,000 | 3.9 | 2.5 | 3.5 | 51 | 15 |
| 25,000, twice | 4.4 | 3.3 | 3.7, 3.8 | 75, 109 | 27, 39 |

So the tools carry a sale on seven cores, but can't time one there: with their cores seven eighths busy the load itself runs late. The earlier collapses were on three nodes, so this
shows that the simulators were enough to cause them, and not that nothing else was.

The load is unchanged. Its profile is flat: 38 µs to read answers, 20 to record them, and 5 for its heap of timers.
