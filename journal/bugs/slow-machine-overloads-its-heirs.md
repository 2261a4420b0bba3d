# A slow machine's heirs turned orders away while other machines had room

**Found by** the fleets of twelve machines (B88).

**How it showed.** One trio turned orders away for minutes while another was up to half idle. Leads went to and fro within the trio meanwhile.

**Cause.** A lead can move only among its shard's three nodes, and the directory spread replicas by count alone. Within a trio, a short queue moved a lead, and a draining peer never counted as an heir.

**Fix.** [A node with room leads one of the shards as a guest](../a-slow-machine.md), and leads move within a trio for better reasons.

**Tests.** `GuestsTest`, and in `SickNodeTest` the three seconds of a queue, the slow node that refuses, and the rest that is not cut short.

**Cost.** A guest's replica is copied there and back. While it stays, three nodes have further peers, and replicas are not spread evenly.
