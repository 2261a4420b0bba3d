# Release 0.6.0 on separate machines

## The questions

[The earlier fleets](where-the-time-goes.md) ran builds that have since changed, and their largest run did not count. One machine has neither stolen time, real packets nor zones, and can't carry these rates beside the load. So these are left for separate machines:

1. Does the release hold the brief's sale on twelve one-core machines, through a loss of power and through 90 s without payment? The earlier builds turned orders away where release 0.5.0 queued them. Has admission been mended?
2. Do twelve machines of eight cores carry 100,000 orders a second with TLS, a backup, an archive and old orders, also while one of three zones is cut off for ten minutes?

A third question came up while those ran. One machine could limit a node's memory only by emulation, which says nothing of time:

3. Does a node with one core and 4 GiB carry its part of the sale on a full-sized shard?

All runs were of commit 6b2cbb43, side by side, by [the earlier method](where-the-time-goes.md#method). Each was made once. [The manual](../docs/performance.md#whole-machines-and-a-lost-zone) has the latencies of the whole machines, and this entry has the rest.

## Twelve one-core nodes

| | With a loss of power | With payment's outage | [The last such pair](where-the-time-goes.md#the-second-table) |
|---|---|---|---|
| Not placed; in doubt | 5,622; 0 | 520,395; 8 | 302,813; 83, and 159,830; 0 |
| The loop, µs an order | 163 | 186 | 192 to 196 |
| All of a node's threads, µs an order | 204 | 236 | 235 to 243 |
| The tunnel and the kernel, % of the cores | 23 | 25 | |
| Withheld by the host, % | 11 | 9 | 9 and 6 |
| Idle, % | 22 | 17 | 16 and 17 |
| The drain: half, 90% and all of the machines, in s | | 490, 575, 595 | 290, 325, 355 |

These are other machines than last time, so the columns don't show what the code gained. The first fleet had two machines that led almost nothing, and it turned orders away in only one minute of twenty, though its hosts withheld more than before.
That fits [the later brake](steady-admission.md), but one run is no proof. The second fleet was slower from its first minute, turned 13,939 orders away before its fault, and had no room for a drain. `verify` passed in both.

![Nearly all of the 25,000 orders offered a second are settled for 20 minutes. The p99 of accepts is mostly over its limit of 50 ms](sale-0.6.0.svg)

| 12 nodes: the median, the p99 and the worst minute's p99, in ms | One node loses power for 30 s | Payment is down for 90 s | The limit |
|---|---|---|---|
| Accept | 33, 200, 4,981 | 43, 8,585, 9,962 | 50 |
| Read | 33, 191, 432 | 44, 481, 1,393 | 50 |
| List | 34, 193, 426 | 44, 490, 1,417 | 100 |
| Settling before the fault, less the providers' time | 161, 1,229, 2,425 | 167, 3,129, 7,275 | 250 |
| How late the load itself was | 2.5, 7, 13 | 2.5, 13, 55 | 10 |
| Orders that were not placed, of 30,000,000 | 5,622 | 520,395 | 0 |
| Orders that were left in doubt | 0 | 8 | 0 |

**Both runs missed every limit, and no fleet has yet held every limit in every minute of this sale.** The machines were about 80% busy, so a slow one left its two peers more than they could carry. The load resends an order that is turned away for ten seconds, which sets the accepts' worst figures.
The second run's load was itself late, so its latencies are only an indication.

The loss of power cost no order, and the accepts' p99 was 258 ms in its first 5 s. Every order was accepted while payment was down. Afterwards half of the nodes had drained their backlog in 490 s and all in 595 s, just after the sale had ended, which **misses** the goal of 120 s.
Nearly all of that run's unplaced orders were turned away during the drain. So twelve such nodes are too few for this sale, above all if a provider may fail in it.

## Whole machines in three zones

The layout was twelve machines of eight cores, 12 payment regions, 24 warehouse regions, 12 parts of the load, and one SeaweedFS on nine machines of three or four cores. The store spoke plain HTTP.

| Percent of the cores, and µs an order | At the peak | During the cut, with the four cut-off machines counted |
|---|---|---|
| The loops | 33.6 and 322 | 28.7 and 302 |
| The compilers and collectors | 4.4 and 42 | 3.9 and 41 |
| The other threads: syncs, merges, the backup and the archive | 9.1 and 88 | 14.3 and 151 |
| The tunnel and the kernel | 12.5 and 120 | 10.1 and 107 |
| Withheld by the host | 16.2 | 7.7 |
| Idle | 22.7 | 35.0, most of it on the cut-off machines |

Machines that are a quarter idle can't take half as much again, so the cut overloaded the other eight. That was predictable from the peak, and the guide's layout for this rate was too small. It now names 18 machines.
[The earlier run](where-the-time-goes.md#whole-machines-in-three-zones) placed all but 0.14% without a zone, but it had no backup, archive or old orders.

Of 109.6 million orders, 103.0 million were accepted, 4.5 million were not placed, and 2.1 million were left in doubt. A node should turn an order away quickly rather than leave it in doubt. Reads took up to 15 s too, and the cause was not traced.

Four more things went wrong:

- **My limit on the disks made them count as filling.** The machines had 24 GiB free, less than the run was sized for, and I gave each node a `disk-limit` of 4 GiB. The nodes archived 45 million orders, where 14 million were planned. Lists then needed the archive, and the store was swamped and nearly full.
- **The store lacked an intact copy of two files of the archive.** The nodes noticed, and put both back from their second copies. The store's log has many failed writes, but I did not trace these two.
- **One region of the simulated warehouse fell behind again,** and its six shards had orders pending for eleven minutes.
- **The cluster doubled its shards for one that looked hot,** after the load had ended. [That is mended](leads-by-load.md#splitting-a-hot-shard).

After the load I turned the backup off, so that the store had room for `verify`'s reads. Those still took half an hour, since most lists needed the archive.

### Ten second orders that were none

Nine of `verify`'s twelve parts passed. The other three reported ten keys in all that had each made two orders. That would be the worst fault that the system can have, so the machines were kept until it was settled.

In the two cases that I read, the customer had sent an equal basket under another key about five minutes later, and neither key had got an answer. The second order was accepted while a try of that other key was under way, and was sold out before it reached payment.
`verify` knows such an order only by its basket, and had given it the earlier key. A small test with that story gave the same two messages. With [the tracing mended](changed-tests.md#equal-baskets-without-an-answer), which another model tester read, the three parts ran again and passed.
The merged verdict holds for 103,809,001 orders, of which 787,064 were found by reading after an unknown outcome. An order does not show its key, so for those orders the tracing is an inference from cards and baskets.

## A week of orders in 4 GiB

Three machines held one shard of 76 million orders, in 11.7 GiB each. At 1,000 orders a second all were accepted. At 2,083 the leader's core was full, with a quarter of it waiting for the disk in one sample.
The shard changed its leader about 60 times in the run, mostly every few seconds in the overload. The two followers were half idle or more, so each looked like a better leader until it led, with a cold cache.
[The rule that moves leads](leads-by-load.md) should weigh what a shard will cost its new leader. That was not built. The single shard also had no smaller part to hand over, which a node with two shards would have.

## What stands in the way

1. **An order costs eight to nine times its roofline,** and [no single lever](a-cold-core.md) that we know gains more than 5%. Every miss above is a full core first.
2. **A drain has only what the sale leaves,** and a fleet that is 83% busy leaves little. More machines are the only cure that we have measured.
3. **Lists read about seven blocks from the disk at age,** and they are most of what a week's orders add.
4. **In a long overload, nodes answer too slowly,** and orders end in doubt. Three nodes on one machine seldom do that, so look for the cause in forwarding between overloaded nodes, or in reads that wait for the archive.
