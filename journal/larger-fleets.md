# Fleets of 48 and 192 machines

## The questions

[Twelve machines](sale-on-twelve-machines.md) hold the sale's limits over the whole sale, and their worst minutes are explained by stolen time and hand-overs. One machine has run 102 idle nodes and splits under a light load,
but its 32 cores can't give even 48 nodes the load that each has in a sale. So only separate machines can answer these:

1. Can three nodes grow to 48 under load, splitting by themselves, with no order failing after one retry?
2. Do those 48 then each carry 80% of the 2,083 orders a second that a node carries among twelve, within the limits?
3. Do 192, also when several die and payment is down for 90 s?

The run on 48 gives each machine of the load and of the providers the work that it will have among 192, so it is that run's rehearsal too.

## Method

Each node was a virtual machine with one core and 4 GiB, taken as it came, with default settings. Tunnels and the kernel took about 28% of that core. For every six nodes there was one machine of the load, with five or six cores,
and one region of each provider, with two or three. `bench/fleet` played every part, `load merge --from --until` gave each stage's figures, and `verify` passed after each of the three runs. Latencies are in ms.

## Growing from 3 to 48

Three founders with 24 shards took 3,000 `flash` orders a second, and 45 nodes joined within 10 s of each other. Both runs used the same machines, and the figures count from the first join.

| Run | Order of work | Until at rest | Steps of moves | Retried | Failed after one retry | Undecided | Accept p99 | Slowest |
|---|---|---|---|---|---|---|---|---|
| 1. edaf9b77 | Split, then move | 200 s | 274 | 79,426 | 22,828 | 14,795 | 7,242 | 10,289 |
| 2. a94ce720 | **Move, then split** | 85 s | 179 | 0 | 0 | 0 | 135 | 782 |

We had split first so that each move would copy a smaller store, once. That was the wrong thing to save. Nodes are added because the old ones are busy, and those three then made all 72 splits themselves, for two minutes,
while 45 machines stood idle. At 96 groups each they shed orders. Now a cluster begins to split by itself only when its groups are where the plan wants them. The founders were relieved within 30 s, and there were fewer steps too,
since most children can stay where they are born. Run 2's build also had the fixes of the half hour in between, none of which touches moves.

**The founders were overloaded before anyone joined.** In the first 30 s of the load, 3 orders went undecided in run 1, and 1,185 in run 2. They were newly started, their compilers took a quarter of each core, and they faced a load and providers that were
sized for 48 nodes: eight load machines and 16 regions, each with connections and packets of its own. I did not separate these causes.

## The sale

| Run | Nodes | Orders a second | For each node | Minutes | Accept median | Its p99 | In the worst minute | Settling's p99 in its worst minute | Retried | Undecided | The load's own lag, p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 48 | 80,000 | 1,667 | 5 | 19 | 58 | 65 | 533 | 0 | 0 | 7 |
| 1 | 48 | 100,000 | 2,083 | 2 | 22 | 88 | 104 | 469 | 23,074 | 1 | 8 |
| 2 | 48 | 80,000 | 1,667 | 5 | 19 | 54 | 80 | 297 | 13,924 | 0 | 7 |
| 3. e23eaaf4 | 192 | 320,000 | 1,667 | 5 | 19 | 53 | 57 | 385 | 0 | 0 | 13 |

**None held the limits**, of 50 and 250 ms. But nothing got worse with size: the median node's process took 32% of its core among 48 and 33% among 192, with 1.8 GiB resident. Run 3's load ran more than 10 ms late, which by our own rule
voids its latencies, though that lag is counted in them and can only have raised them. A larger fleet's worst minute is nearer its usual one, because it always has a few bad hosts: in 296 of run 3's 300 seconds, some node lost 30% of its core or more.
Nodes handed shards over 134 times in those five minutes. All three runs came before [hand-overs were made cheaper](cost-of-a-hand-over.md).

Since 192 nodes missed the limits, we made no run at a million orders a second. At 1,667 for each node it would take 600, which is only an estimate.

## Faults among 192

Run 3 went on at 320,000 a second, and settled all 169 million orders that it accepted.

| Fault | What shoppers saw | Undecided |
|---|---|---|
| Four nodes of different shards lose power for good | The worst second's accept p99 was 590, and 6 orders needed a second retry | 0 |
| Their 24 replicas are rebuilt, a minute later | Up to 2,245, for about 30 s | 1,399 |
| Payment is down for 90 s | The backlog reached its limit of 5,000,000 exactly, within 20 s, and 25.7 million orders were refused | 0 |
| It returns | The backlog was gone in about 60 s, with a p99 of up to 3,080 | 3,587 |

**The gates did not stampede.** Payment had been getting 614,000 calls a second. It got 3,311 in the outage's second full second, and then a median of 148. On its return it got 1,058, 2,658, 6,994, 20,946, 59,830 and 154,364 in successive seconds.
It had no limit on its capacity in this run. Later seconds can't be read one by one, since the counts were polled too slowly. Each region's poll also asked the other 31, which I had not known; only one region is polled now.

The undecided orders are not mended, and only partly traced:

- A dead node's two heirs already lead half as much again, and must also send every copy. The planner then chose three of those heirs to receive other nodes' lost replicas, because it counts replicas and not what a node leads for the moment.
- The nodes that shed in the drain were not traced one by one.

The nodes opened 9,500 links while 191 empty founders looked for the one that had the cluster's identity, and 7,200 within 10 s as the backlog neared its limit, probably to borrow allowance. Both are far from a full mesh of 36,672, but would need watching at 1,000.

## 1,000 simulated nodes

`tests/simulation/run 1 --fleet 1000` passed on edaf9b77, in about 45 minutes of one core and with a heap of 22 GB. It has 2,000 shards and four zones. The seconds are simulated.

| Stage | Seconds | Changes of members | Messages a second at the directory's busiest node | Its longest task, ms | A node's peers, mean and most |
|---|---|---|---|---|---|
| 750 founders are placed by zone | 24 | 2,554 | 1,111 | 40 | 5.7, 18 |
| 250 nodes join | 33 | 3,015 | 1,354 | 15 | 7.9, 18 |
| At rest | 10 | 0 | 400 | 3 | 4.3, 9 |
| A zone is lost, and repaired | 82 | 3,539 | 459 | 21 | 9.5, 16 |
| It returns empty | 30 | 3,004 | 1,369 | 20 | 13.0, 25 |

While payment was down and no new orders came, it got about 650 calls a second. When it returned with a capacity of 2,000, it got 4,099 in the first second, and throttled 3,955 in all.

## With machines and zones

The script now puts eight nodes on each machine, and lets a zone lose power and return before it destroys that zone. **With 1,000 nodes it did not finish.** On aee5d3ac it filled its heap of 22 GB in the repair of the drained zone, and I stopped it,
so its orders were never placed or judged. I did not look at what filled the heap. With 256 nodes, just before 6f5d88e1, it ran to its end and passed, in 8 minutes and a heap of 9 GB. The seconds are simulated.

| Stage | 256 nodes, seconds | 1,000 nodes, seconds | Their changes of members | The directory's longest task, ms |
|---|---|---|---|---|
| The founders are placed by zone and machine | 7.5 | 21 | 2,554 | 52 |
| A quarter of the nodes join | 16 | 26 | 3,028 | 18 |
| A zone loses power, and every group has a leader again | 1.3 | 1.3 | 0 | 0 |
| Every group has its stand-in | 4.3 | 16 | 1,501 | 448 |
| The zone is awaited, and nothing moves | 120 | 120 | 0 | 9 |
| The zone catches up | 5.3 | 17 | 3,002 | 9 |
| The zone is destroyed, drained and repaired | 20 | Not finished | | |
| It returns empty | 15 | Not reached | | |

Stand-ins take three heartbeats, which are 5 s apart among 1,000 nodes. Choosing them all in one review also held the directory's loop for 448 ms of real time on a busy core, since each group's choice goes through every seat.

### What fills the heap

I took two histograms of a fleet of 192. After the zone's return 1.24 GB were live, for two reasons.

- **Every node has its own copy of the map,** and a seat takes about 6 KB there, nearly all for the digests of its 30 options. That is 6 MB on a real node among 1,000, and 6 GB in a simulation of them all.
- **Dead processes stay reachable.** There were 288 logs and 292 maps for 192 nodes. The story's lazy lines, the network's last speakers and long timers can each hold one, and I did not free them.

Scaled to 1,000 nodes that is about 18 GB, and the parallel collector gives its old generation only two thirds of the heap. So `-Xmx28g -Xmn3g` should do. That is an estimate, and not a run.
