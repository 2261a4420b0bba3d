# A founder's stand-in at another address was not dialled

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** A founder was lost, and its stand-in started at another address, as the runbook says. A node that then restarted answered 503 for the stand-in's shards, and read ready.

**Cause.** Founders were only ever dialled at their addresses in `--nodes`, which the other founders keep until their next restart. The links had come from the stand-in's own dialling at its start.

**Fix.** A heartbeat names the founders whose URL in the map differs from the list. The answer says where those have lately been heard, and they are dialled there for as long as that is renewed.

**Not used.** Falling back on the map's address is simpler. But a backup that is restored elsewhere has the original's addresses in its map, and its nodes would stop the original's as their twins.

**Tests.** `IdentityTest.aFoundersStandInIsDialledWhereItIsForAsLongAsItIsHeardThere` and `PeerNetworkTest.aListedNodeThatHasMovedIsDialledWhereItIs`. A test on real processes passed without the fix too, since the stand-in dialled first, and was dropped.

**Cost.** A new field in the heartbeat. While the directory has no leader, a node finds the stand-in only through a node that has heard it.
