# `chaos` charged a stall to the fault before its own

**Found by** the lead engineer, a model, reading a passing run's table.

**How it showed.** A plain drain was reported to have stalled two shards for 11.1 s. The next fault killed all nodes, and stalled "22" of the 24 shards for 11.25 s.

**Wrong guess.** That a drain leaves a shard without a leader. In a run of three drains, the two that were followed by a kill of all nodes showed it, with that kill's length, and the third stalled nothing for over 0.07 s.

**Cause.** A stall begins when an order is sent, and an order that is in flight at the kill was sent before it.

**Fix.** A stall belongs to the fault that is being played when it ends or passes 0.5 s. No stall is dropped or shortened, and the table decides no verdict.

**Test.** `ChaosTest.anOrderInFlightAsAFaultStrikesIsChargedToThatFault`.
