# Each election in the directory put a dead node's repair off

**Found by** a model tester, on real processes.

**How it showed.** With `repair-after=30s`, a node had been dead for 45 s and was not `lost`, because the directory's leader had been frozen for 4 s. A peer's restart then closed shards.

**Cause.** A leader counted silence from the start of its own term.

**Fix.** The leader tells the directory's other replicas, in its answer to each heartbeat, for how long each absent node has been silent. The next leader counts on from there (`Silences`), if that word is under 15 s old.
It still listens for four heartbeats itself first, so a node that returned during the election is not moved. The word is sent from cluster version 5.
A row in the map would also outlast a restart of all three replicas. It was not used, since every node would save a new map whenever one was silent for three seconds, and after a power cut all nodes deserve their full time.

**Test.** `RepairAfterTest`, which fails without the fix. The tester's `election_restarts_repair_after.py` passes.
