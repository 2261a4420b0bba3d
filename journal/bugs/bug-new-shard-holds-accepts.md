# A new shard holds accepts for 2 s if its first fence request hangs

**Found by** the outside check of resharding, in which an accept took 2.12 s. It is not fixed.

**Cause.** No peer can vouch for a group that has just been born, so a child's first term is a cold start. For its first 3 s it then holds each request for up to 2 s, in case a provider shows that its rows are an old copy.
In the simulation, with fence requests hanging from the fork on, 94 of 488 orders took over 2 s, and the slowest took 2.03 s. All were accepted.

**Wrong guess.** Setting `requests_released` in the child's row changes nothing, since the cold start clears it at once.

**Why it stays.** That clearing is also what makes a copy from the moment of the fork wait for the providers. The leader's own word that it saw the birth is too little, since its voters may have served and been rolled back meanwhile.
A fix must have the start gate tell a voter's birth from its restart, which changes the rule that `tests/models/cold-start.pml` checks.

**Test.** `SplitTest.aNewShardAcceptsWithinTwoSeconds…`, which is expected to fail.
