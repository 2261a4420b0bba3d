# The baseline

Later versions are measured against commit `765451065ae7154c0d619507ffbe9efcc04753bf`, tagged `baseline`. It is the first that
carries a sale end to end, and was not tuned, but for keeping recent rows in arrays ([rows-in-memory.md](rows-in-memory.md)).

## Five minutes on one machine

`bench/sale flash 3000 300`: three nodes, both simulators and the load on a 32-core AMD EPYC guest, after a minute at half the
rate. Other work kept the load average at 13 to 31.

| | |
|---|---|
| Offered, accepted, settled | 900,000 each, with no failed try. `verify` passed |
| Accept: median, p99, worst minute's p99 | 25.8, 56.9, **82.5** ms (limit 50) |
| Read | 25.3, 53.3, **67.1** ms (limit 50) |
| List | 25.3, 53.0, 66.6 ms (limit 100) |
| Settling, less the providers' time | 145.5, 250.9, **309.3** ms (limit 250) |
| CPU an order, all three nodes | 741 µs |
| Largest node | 909 MiB |

On a machine that ran nothing else but a second such cluster, three runs of 60 s gave an accept p99 of 49.5 to 52.3 ms, settling of
198 to 204 ms and 615 to 655 µs an order.

## Three separate one-core machines

AMD EPYC, 4 GiB each, at least 2 ms apart through user-space tunnels that use the same core. The simulators had a fourth machine
and the load a fifth. One run: 70 s at 800 orders/s, then 120 s at 3,000. Such machines vary up to twofold in speed.

| | |
|---|---|
| Offered, accepted, settled | 360,000 each. 18,948 tries were told `overloaded` first. `verify` passed |
| Accept: median, p99, worst minute's p99 | 35, **1,024**, **1,688** ms |
| Read | 35, **442**, **594** ms |
| Settling | 179, **3,555**, **4,194** ms |
| The node's share of its core, over 20 s | 52%, 38% and 56%: 487 µs an order |
| The whole machine's | 71%, 52% and 74%: 657 µs an order |
| Resident memory | 1.1 to 1.2 GiB |
| On disk | 1 GiB of log, and 73 MiB of stores for 416,000 orders |

A CPU profile of all three nodes over the next 20 s (async-profiler, 15,852 samples). Each sample on the loop goes to the
nearest frame of our own.

| Share | Where |
|---|---|
| 19% | Rows in memory: hash maps, their sorted index, encoding entries |
| 15% | HTTP/2, peer frames and the loop's selector |
| 14% | The services' rules, with protobuf |
| 9% | Reads from RocksDB: absent keys, and seeks for lists |
| 9% | JSON, for the API and the providers |
| 6% | The collector |
| 6% | Writes to sockets |
| 6% | Checkpoints, compaction and preparing log segments |
| 5% | The saga runtime |
| 4% | Raft |
| 4% | The log's write and sync |
| 2% | The compiler |

## What it shows

- **The profile is flat, and the costs that the experiments feared are small.** Packets, fsyncs and Raft come to 14% inside the
  process. The wrong guess was that handlers and rows would be the cheap part: they are over 40%. An order is ten transactions,
  each of which decodes and encodes its rows, and every write is applied three times.
- **The tail is the larger gap.** The mean fits in a core, but pauses don't: with one core, every checkpoint, collection and
  compilation takes it from the loop. Five-second p99s after the first half minute swung between 49 and 350 ms, and once to 2.8 s.
  Which of the three matters most was not measured.
- **A cold JVM can't take a sale.** A new local cluster offered 3,000 orders/s at once, on a crowded machine, shed load for 15 to
  25 s and left 4,000 to 14,000 orders undecided after six tries. On one core even 800/s was shed for about 10 s. A restarted
  node takes its leaderships back while it is still that cold. Transparent huge pages made no difference in one side-by-side
  run (920 and 936 µs an order, load average 35).
- The budget for 25,000 orders/s on 12 such machines is 440 µs for everything, against 657 here.
