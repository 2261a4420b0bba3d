# Running replay, poison and growth at full size

The figures that stand are in [docs/replay-results.md](../docs/replay-results.md). Most of these runs shared their six cores with
each other, on a machine with a load average of 40 to 60. They predate the dispatcher's `CatchUp`, except the second poison run.

## Before the runs

- The drafted outage only refused calls. A refusing provider never records a key, so making it forget its keys tested nothing.
  The workload now starts with lost replies, which leave live holds behind stuck orders.
- A drill for the runbook showed a job `running: 298 of 298 done` for some 20 s. It needed room in its window to learn that nothing was
  left. It now reads one letter ahead.
- Reading found that a shard forgot only ended jobs, so running ones had no bound, and that rounding lost two orders of the limit.

## A replay crowded out the sale

A job had 4,096 orders on their way in each shard and refilled that window 200 at a time. That bounds the queue, but a window is
a closed loop: it goes as fast as the nodes can, and so keeps them saturated.

| Orders a step | Machine | Replayed | Orders/s | The sale's accept p99, median second: before, during | No decision |
|---|---|---|---|---|---|
| 200 | saturated | 1,066,110 | 3,800 | 57 ms, 498 ms | 2,316 of 264,000 |
| 16 | saturated | 1,071,920 | 2,200 | 113 ms, 257 ms | 837 of 256,000 |
| 200 | quiet | 274,726 | 4,500 | 33 ms, 197 ms | 0 of 80,000 |
| 16 | quiet | 150,000 before the kill | 3,400 | 39 ms, 68 ms | 0 of 80,000 |

The quiet pair had a limit of 300,000. Their "during" is 22 s before the kill, and both were ended without `verify`.
The saturated pair passed `verify`. In the first, nearly all the undecided orders came after the killed node returned and took
its shard back with a cold JVM. Steps of 16 cap a job at 1,600 orders/s a shard, and less when the loop is late. That is a constant and not a
controller. Taking a step only once the last has committed, or at the pace that `CatchUp` finds, should do better; neither was tried.

## Ten million orders did not level off

At 10,000 orders/s the tables other than orders and keys grew in a straight line, to 1.4 GB. The first guess was dead rows that
RocksDB had not compacted. They were live: intake's outbox, and the keys of 3.8 million open orders. On starved cores an accept took
about 200 ms, and the nodes settled about 5,500 orders/s with healthy providers. The loop was only 24 ms late, under the 50 ms at
which it sheds, so intake went on accepting. The likely cap is the relay's credit of 512 KiB a round trip; that was not tested.
Captures wait behind new orders in the same outbox, and 3.7 million were owed at the worst. Only the backlog limit would have
ended it. Everything drained in 12 minutes once the load stopped, and the disk was given back. Levelling was then shown at 2,000/s.

## The machine ran out of memory

The launcher lets `load`, `verify` and each simulator take 70% of the machine. With four clusters at once one load reached 20 GB,
and the kernel killed a `verify` at 17 GB. Everything stalled for some 20 s. That cost the long run 400,000 orders, which a
second load made up, and spoiled a replay run, which was thrown away. Capped at 5 GiB, the same `verify` passed, and ten million
orders took 9 minutes in 8 GiB. The later runs capped the load and the simulators at 3 GiB.

## Poison on a starved machine

The first run parked exactly one of 100,000 and passed `verify`, but said nothing of delay: the others' settling overhead was
1.8 s at p99, and 3.2 s in the control run with no poison. The second had its cores to itself.
