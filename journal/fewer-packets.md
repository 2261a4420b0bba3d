# Fewer packets and syncs

## The problem

On separate one-core machines a packet costs 0.1 to 0.3 ms whatever its size, and [the prototype](floor.md) spent more of its core on the
network than on its loop. Two things in release 0.1.0 would have eaten the gain of a cheaper engine:

- [The period of a tick](ticks.md) followed the loop's share of a core, so a cheaper loop chose shorter ticks. That rule cost the prototype 52 µs an order.
- Every message from a peer flushed every socket that had a byte waiting.

## The least

A node has two peers. In each period it must send each an append and an acknowledgement, and each provider and client one packet, and it
syncs three times. At 12 ms that is 333 packets to peers, 167 to providers and 250 syncs a second.

## What was built

1. **An acknowledgement flushes only its own link.** The other sockets are flushed at the tick, and when a commit releases answers. The
   second follower's acknowledgement, a heartbeat, and a forwarded request or its reply flush nothing by themselves.
2. **The period grows with the rate of requests**, to 12 ms at 1,000 a second. The old rule remains as a least period, for work that no request
   brings. A node that only runs a service gets no requests from clients, and so still ticks by its share.
3. **A tick that is near joins a leader's batch.** It shares the sync, and its append shares the acknowledgement's packet. The node that
   joined then waits a sixth of a period longer, so it tends to go on following the same peer.

## What each gave

`bench/packets` on node 0 of three pinned nodes, under `flash`, for 4 to 8 s of one run each. The machine was shared and overloaded, with a load
average of up to 56 on 32 cores. So the counts mean something, and the CPU and the latencies little. A stalled node ticks late, which lowers all its counts.
*Bare* packets are TCP's own acknowledgements.

| Engine, orders/s | Changes | To peers | To providers | To clients | Bare, out | All in | Syncs |
|---|---|---|---|---|---|---|---|
| 0.1.0's, 3,000 | None | 680 | 254 | 196 | 276 | 1,454 | 392 |
| | 1 and 2 | 430 | 162 | 142 | 278 | 1,132 | 252 |
| Slots, 6,250 | 1 and 3 | 452 | 238 | 185 | 158 | 1,098 | 253 |
| | 1 and 2 | 385 | 156 | 171 | 264 | 1,046 | 218 |
| | The same, another run | 376 | 155 | 175 | 238 | 1,031 | 208 |
| | **1, 2 and 3** | 326 | 158 | 192 | 239 | 1,006 | 176 |
| | The same, another run | 336 | 168 | 186 | 193 | 983 | 161 |
| | 1, 2, 3 and one flush in a period | 330 | 160 | 141 | 254 | 1,014 | 175 |

- The second change alone saves 30% of the syncs, and 23% of the packets with data. It will save more where the loop is cheaper than the 40% that it took here.
- The third alone saves a fifth of the syncs, and an eighth of the packets to peers.
- The first was not run alone. On three nodes it can save little: the first two rows fall by the ratio of their ticks. It is meant for a larger fleet,
  where a tenth of `flash`'s reads and its duplicates are forwarded to eleven peers, and five flushes in a period become two. That was not measured.
- Once the nodes were warm the median accept was 17 to 20 ms, of which the load's own lateness was 3. A second's p99 ranged from 28 ms to over a second,
  so these runs say nothing about the limit of 50.

## What failed, and what was left

- **One flush in a period** ([the patch](../experiments/ticks/README.md)). The tick left the sockets of clients and providers to the commit
  that follows it. TCP then sent bare packets in place of those saved. A forwarded request would also wait about 2 ms longer each way, by
  calculation, and forwarded requests are numerous enough to set the p99.
- **Fewer packets with data are partly made up by bare ones.** The wrong guess was that each write saved is a packet saved. Counting those too, the
  second change saves only 11% of what a node sends.
- **Heartbeats** are four a second to each follower, shared by all groups: at most 16 packets a second with their answers. They also find a lost append, so they stay.
- **The providers** send 370 packets a second, at their own pace, and draw 135 bare ones. A node can't change that.
- **A leader that sends before it syncs** would save another sync in a period. But MicroRaft is told that each write is durable at once, which
  is safe only because nothing leaves before the sync. Not built.
- **An entry's bytes cost little.** With 0.1.0's 2,400 bytes an order, at 4,500 orders/s, both checksums took 1.1 µs an order and all copies in
  Java 1.8, against 24 for the syncs, 6 for the log's writes and 6.5 for MicroRaft. A direct buffer and a single checksum would save under 1 µs
  of a log that has since shrunk, so the work went into the number of syncs.
