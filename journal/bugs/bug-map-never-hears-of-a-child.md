# Half a shard stayed down after a power cut and a lost disk in its split

**Found by** seed 8748859 on `759a2e7f8`, which passes there with this fix alone.

**How it showed.** Just after a fork, one of the child's nodes lost its disk, and the other two were restarted before it came back. The child never had a leader again. Its rows were safe, but nothing served them.

**Cause.** Three things waited for each other. The child's start gates waited for the emptied node. That node answers only for groups that its map has, or that it forks itself, and the parent had replaced it before it got that far.
The map hears of a child from a heartbeat, but a node reported one only if this very process had led it.

**Fix.** The map must wait only until the child's rows are on a majority. Each replica of the parent already waits for that before it goes on, and finds it out again at each start. So now any node whose parent has gone on reports the child.
We did not let a node answer for groups that it does not know, since it may have such a group on its disk and not have opened it yet.

**Test.** `SplitTest.bothHalvesServeThoughTheirNodesLosePowerAndADiskBeforeTheMapHasTheChild`. Its first version did not reach the fault, since the emptied node caught up with the parent and forked by itself.

**Cost.** None.
