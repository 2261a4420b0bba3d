# An overloaded shard's lead kept moving

**Found by** a model tester (B50), and on the fleets (B87).

**How it showed.** Three half cores held one shard, whose shoppers read each order 30 times. The lead moved 13 to 22 times in a minute, and most orders ended undecided. One node alone left none undecided.

**Cause.** A shard's work was measured in bytes of log, so its overloaded leader took itself for a slow machine. The other heir then took the lead from the first. Forwarded requests held heartbeats up on the links, and the requests that piled up made collections outlast the election's timeout.

**Fix.** [Reads and refusals count as work, a loaded node needs proof of an heir's room, and heartbeats pass forwarded requests](../busy-is-not-sick.md). Nodes also shed every kind of request now, which bounds the pile.

**Tests.** `BusyLeaderTest`, and `PeerNetworkTest.aHeartbeatPasses…`. On real processes, one shard on three half cores took 1,000 orders a second beside a crowd that offered 100,000 reads a second for 40 s. The lead never moved, every order was placed, and `verify` passed.
The tester's script, at 1,000 orders a second since its load had only two cores, left 26,261 of 52,748 undecided with 13 moves before. It left none of 48,293 with no move afterwards. Those are single runs, and the load ran up to 0.8 s late.

**Cost.** A cluster's only shard stays on a leader that another program slows down. The counters' cost was not timed.
