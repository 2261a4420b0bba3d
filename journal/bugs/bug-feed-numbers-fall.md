# A settled order's `ordersequence` fell (K71)

**Found by** a model tester of the operator's tools, on real processes with a Kafka broker.

**How it showed.** Release 0.3.0 restarted while Kafka was down, finished an order, and was upgraded. The order's events were numbered 1, 1073741826 to 1073741829, and then 6 and 7 for its refund. A consumer that goes by the number dropped the refund.

**Cause.** The upgrade adds its jump to waiting events as they are sent. It raises the count of each open order, but nothing touches a settled one.
The same gap had two more ways in. Release 0.3.0 also added its own jumps only when sending. And a recovery of an early backup raises an order that a later backup then brings back settled, with its first count.

| Option | Why not, or why |
|---|---|
| Raise the counts of the waiting events' orders at the upgrade | Some are archived, and it does nothing for a cluster that 0.4.0 has upgraded |
| Jump only where the upgrade made a jump | Release 0.3.0 kept no trace of a smaller shift once the order had ended, and restores need the same rule |
| **A settled order's next event jumps into the present timeline's range** | Chosen. No order is rewritten, as with versions |

An order from the present timeline needs no jump. From cluster version 5 a shard notes its last stamp when it first sees a timeline, and spares later orders. Before that, every settled order of an upgraded or recovered shard jumps, which loses nothing.

**Tests.** `FeedOutboxTest.aSettledOrdersLaterEventsFollowThoseThatJumped` and `FeedTest.aSettledOrdersNumbersDoNotFallAfterARecoveryThatLeftItAlone`.

**Cost.** One more row is read for an event of a settled order, in such a shard. Events that 0.4.0 has already numbered too low keep their numbers.
