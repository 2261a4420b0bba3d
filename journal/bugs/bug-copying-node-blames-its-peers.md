# A node that was copying a shard blamed its peers

**Found by** a model tester of large stores, on real processes.

**How it showed.** While a wiped node copied 400 MB, `status` showed it `waiting for node 0, 1`, though both were ready. For those words the runbook says to start a stand-in.

**Cause.** `waiting_for` names the peers that are silent, or else those whose logs the replica must reach. `status` took both for the first.

**Fix.** A replica that knows a leader has heard from its peers, so it reads `catching up`.

**Test.** `StatusTest.aNodeThatCopiesFromItsLeaderIsCatchingUp`.
