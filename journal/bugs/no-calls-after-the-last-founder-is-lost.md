# After the last founder was lost, restarted nodes called no provider

**Found by** a model tester.

**How it showed.** Two founders were drained, and the third died and was repaired around. After a restart of the three nodes that had joined, 10 of 10 orders stuck beside healthy providers.

**Cause.** A node that joined [waits for a founder's word on the providers' addresses](bug-09-provider-address.md), unless all founders are drained or gone. A lost one was waited for until an operator declared it gone.

**Fix.** A lost founder that holds no replica counts like a drained one: whatever list it has, it calls nobody. That is taken only from a map that a working directory has confirmed.
Being lost is not enough, since founders with another list can't connect, look lost, and may still run shards of their own.

**Test.** `ListConfirmationTest.aLostFounderIsWaitedForOnlyWhileItHoldsAReplica`.

**Cost.** None. A lost founder that can't be repaired around, for want of nodes, is still waited for.
