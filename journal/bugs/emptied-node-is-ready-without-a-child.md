# B67: an emptied node was ready while it lacked a new shard

**Found by** the simulation, in seed 10086073. A model tester traced it, and wrote the fix.

**How it showed.** A shard that had just been split off never got a leader again. One of its nodes had been emptied, and said that it was ready. The simulation went by that word, as an operator would, and emptied a second.

**Cause.** The shard was not in the map yet, so it had no status until its parent's replica had replayed the fork. That replica was ready with up to 64 entries to apply.

**Fix.** A parent is not ready while a fork from before its start has yet to give this node the child.

**Test.** `LostDisksTest.anEmptiedNodeIsNotReadyBeforeItHasAShardThatTheMapLacks`.

**Cost.** None in an ordinary split, whose replicas have seen the fork happen.
