# Running replay, poison and growth at full size

The figures that stand are in [the last section](#the-runs-of-release-010). Most of these runs shared their six cores with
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

## The runs of release 0.1.0

Each run is `bench/dead-letters/run SCENARIO DIR`: three nodes, both simulators and the load as real processes, pinned together
to six cores of a 32-core AMD EPYC guest with 125 GiB and ext4. `verify` passed after each. **Other work kept the whole machine
saturated** unless a section says otherwise, so trust the counts and sizes, and not the latencies.
`DeadLettersTest` and `GrowthTest` in `simulation` check the same
claims at a small scale in every build.

### An outage past the budget and the limit

`replay`: the workload `long-outage` at 3,200 orders/s, with a limit of 1,100,000 and a budget of 30 s. Payment loses its replies,
refuses for 400 s, and returns with a key lifetime of 1 s. By then the sale is down to 800 orders/s.

| | |
|---|---|
| Unsettled in the second before the first refusal | 99.4% of the limit |
| Stuck at the end of the outage | 1,100,000, exactly the limit |
| Refused after payment returned, with all of those still stuck | 625 orders, under a second's worth |
| A first replay, stopped | 28,080 taken, and no more 5 s later |
| `dead-letters replay --yes`, with a node killed by SIGKILL halfway and restarted | 1,071,920 of 1,071,920 in 479 s |
| Confirmed orders; captures that payment executed | 1,298,456; 1,298,456 |
| The sale during the replay | 252,791 accepted and none refused. **837 got no decision** in six tries |
| A node with all of them stuck | 92 MB of live heap, 1.4 GB resident, and about 410 bytes of disk for each stuck order |

A job takes at most 1,600 orders a second in each shard, and fewer on a busy node. That pace is fixed, so a node that is
nearly full can still be overloaded by it. On six quiet cores, a replay at 3,400 orders/s raised the accept p99 of a sale of
1,000/s from 39 to 68 ms, which **misses the 50 ms limit**.

`cancel`: 96,597 orders were stuck at the warehouse, each with a hold. One command cancelled them all, and the holds were
released within 45 s, beside a sale of 500 orders/s that had all of its orders accepted.

### Poison

`poison`, with the six cores to itself: 100,000 orders of `flash` at 2,000/s, and the same just before it with no poison.

| | No poison | One poison order |
|---|---|---|
| Parked | 0 | 1 |
| Settled | 100,000 | 99,999 |
| Their settling overhead: median, p99, worst (the limit is 250 ms at p99) | 68, 104, 190 ms | 69, 144, 227 ms |

The poison's own tries take at least 1.5 s, so no order waited for it. After a rolling restart without the drill, one replay
confirmed and charged it. A sale of 1,000 orders/s during those restarts had every order accepted, with a p99 of 1.7 s.

### Growth

`growth` samples node 0, which has a replica of every store. Tables are read from RocksDB's files, and the heap is counted after a
full collection. Sizes are in MB.

A key stays for as long as its order is on the nodes, at 38 bytes on disk, so keys level off only with an archive (`AFTER=1m`).
The next two tables are from release 0.1.0, in which a key's window began when its order was final. Their keys therefore stand for
those of archived orders. They have not been measured again with an archive.

With `RATE=2000 DURATION=480 WINDOW=1m`, which is eight key windows of the workload `steady`:

| Orders so far | Stored orders | Keys | Keys, rows | Other tables | Log | Live heap | Resident |
|---|---|---|---|---|---|---|---|
| 343,093 | 47 | 13 | 230,208 | under 1 | 1,075 | 46 | 781 |
| 549,949 | 82 | 13 | 198,714 | under 1 | 1,075 | 54 | 795 |
| 746,780 | 105 | 12 | 147,808 | under 1 | 1,075 | 59 | 795 |
| 938,014 | 132 | 19 | 214,557 | under 1 | 1,075 | 65 | 796 |
| 1,019,640, at rest | 150 | 9 | 0 | under 1 | 1,075 | 41 | 825 |

Expired keys leave the disk at the next compaction, so an idle store keeps some.

With the defaults, 10,000 orders/s and a window of 2 minutes, and measured at rest:

| | After 1,000 orders | After 10,007,997 |
|---|---|---|
| Inbox | 24 rows, 231 bytes | 33 rows, 354 bytes |
| Keys | 0.03 | 8 |
| Other tables but the orders | 0.02 | 0.4 |
| Log | 34 | 1,365 |
| Live heap | 11 | 63 |

The inbox has a row for each sender that a store has heard from. The first thousand orders all succeeded, so nine of the 33 had
not yet been written; all were there at the next sample. The bytes differ because a mark is a varint.

That run was no steady state: its nodes accepted 10,000 orders/s but settled about 5,500, so up to 3.8 million waited on disk, with
at most 267 MB of live heap. It was finished by hand, with a further 370,000 orders.

| A finished order on one replica, from the size of `stores/` (the limit is 300) | Bytes |
|---|---|
| `flash`, with its key, after 150,000 orders | 208 |
| The same on 0.1.0, whose orders did not name their keys | 188 |
| `flash` on 0.1.0, mostly stuck and replayed, with its key, before compaction had caught up | 229 |
