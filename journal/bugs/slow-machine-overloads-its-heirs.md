# Leads went to and fro around a slow machine

**Found by** the fleets of twelve and eighteen machines (part of B88).

**How it showed.** A slow node refused half of its orders for minutes beside a peer with room, and was given shards again and again.

**Cause.** A short queue moved a lead, a draining peer never counted as an heir, and the rules for taking a shard back and for parting hot shards forgot that the node was slow.

**Fix.** [Each of those rules was mended](../a-slow-machine.md).

**Tests.** In `SickNodeTest`: the three seconds of a queue, the slow node that refuses, the rest that is not cut short, the idle node that was slow, and the groups that are hot in spells.

**Cost.** A node with a queue keeps its shards for up to 5 s longer.

**What is left.** Load still can't leave a trio.
