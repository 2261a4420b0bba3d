# Send an entry in the tick that seals it

## The problem

The [baseline](baseline.md) missed the 50 ms accept limit on an idle machine, with a median of 21 ms and CPU to spare. A tick
comes about every 5 ms, and MicroRaft keeps one append in flight to each follower. A round trip is two ticks, so an entry waited
half of that before it even left, and an order commits eight times before it is confirmed.

## Options

- Shorter ticks. They buy latency with packets and fsyncs, which small nodes are short of. Not tried.
- Send each entry at once, with up to eight unanswered. The packets are the same, since each peer gets one a tick anyway.

## Measured

`WARM_S=40 bench/sale flash 3000 60`, old and new in turn, three times each, on an otherwise idle 32-core AMD EPYC guest. Two
clusters ran side by side: one free on 14 cores, and one whose nodes were pinned to a core each once warm.

| | Baseline | Pipelined |
|---|---|---|
| Accept, median | 20.5 to 20.9 ms | 13.9 to 14.9 ms |
| Accept, p99 | 49.5 to 52.3 ms | 41.0 to 49.2 ms |
| Settling, p99 | 198 to 204 ms | 152 to 166 ms |
| CPU an order | 615 to 655 µs | 596 to 663 µs |
| Pinned: accept, median | 21.3 to 22.8 ms | 14.9 to 16.0 ms |
| Pinned: accept, p99 | 104 to 149 ms | 107 to 128 ms |
| Pinned: settling, p99 | 457 to 676 ms | 561 to 918 ms |

So it is a third quicker at no cost in CPU. It does nothing for the tail on one core, where settling may even be worse. Those
JVMs had sized their collectors for ten cores, so they are a poor stand-in. On three real one-core machines, one run each, the
median accept went from 35 to 24 ms and its p99 from 1,024 to 537 ms, while CPU rose from 487 to 530 µs an order. The disks were
fuller in the second run, and other changes had landed.

## What went wrong

- The snapshot test failed. We first blamed slower probes of the follower, and that was wrong: the test had only ever passed on a
  second transfer, by luck ([snapshots.md](snapshots.md)).
- Every seeded fault test passed, and the first version still had a bad flaw, found by reading it against MicroRaft's source. Each
  append behind a lost one was rejected, each rejection made the leader resend, and a follower drops an append that starts below
  its commit index. One 2 ms cut left a follower at 5 to 8.6 times its usual bytes, with no sign of ending. Appends are now
  numbered, and stale rejections ignored. The tests had checked only that replicas converge, not at what cost.
