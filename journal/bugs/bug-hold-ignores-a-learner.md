# An empty voter and an empty learner revived a shard's old state

**Found by** reading [an earlier fix](bug-hold-waits-for-a-removed-voter.md), and then shown in the simulation and on real processes.

**How it showed.** In a repair a shard had two voters and a learner. The follower died just before the promotion, which the leader and the learner committed alone. Both were later drained and wiped.
They were started beside the follower while the directory was down. The four later orders of that shard read 404, and a key made a second order. With the follower killed after the promotion, all read 503.

**Cause.** [The hold](bug-two-empty-nodes-revive-old-groups.md) waited only for voters. But one of two voters needs only its learner to leave the other behind. The map may not name that learner yet, though the follower's log does.

**Fix.** The hold also goes by the memberships that the start gates have heard of. A learner counts where its group has two voters, and a peer that answers without a replica counts as empty. Of three voters, no step leads on without two, so a learner changes nothing there.

**Tests.** `HoldTest`. On real processes the orders now read 503 until the directory is back.

**The earlier fix on real processes.** With the second disk lost 50 or 65 ms after the removals, which the map did not have yet, the cluster resumed by itself. At 20 and 35 ms both nodes stayed on hold, as they do when two disks of three are lost at once, and went on at an operator's word.
A removal that the survivor doesn't know to be committed can't count, since the other two may have gone on without it.

**Cost.** If a voter and the learner both lose their disks in a repair, and the directory doesn't work without them, they wait for an operator's word.
