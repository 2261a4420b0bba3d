# A new shard held accepts for 2 s if its first fence request hung

**Found by** the outside check of resharding, in which an accept took 2.12 s (K51).

**Cause.** No peer can vouch for a group that has just been born, so a child's first term is a cold start. For its first 3 s it then held each request for up to 2 s, in case a provider showed that its rows were an old copy.
In the simulation, with fence requests hanging from the fork on, 94 of 488 orders took over 2 s, and the slowest took 2.03 s. All were accepted.

**Wrong guesses.** Setting `requests_released` in the child's row changes nothing, since the cold start clears it at once. That clearing is what makes a copy from the moment of the fork wait for the providers.
The leader's own word that it saw the birth is too little, since its voters may have served and been rolled back meanwhile. So we thought that the start gate's rule had to change.

**Fix.** It need not. Each vote already names the epoch of any start that is in doubt, and only the process that forked a replica has the first epoch. If every doubt has that epoch, the cold start is only a birth, and holds no request.
It still draws a fence, and its calls still wait for that, so no rule of the models has changed.

**Test.** `SplitTest.aNewShardAcceptsWithinTwoSecondsThoughItsFirstFenceRequestHangs`. On real processes the slowest accept fell from 2.9 s to 0.16 s.

**Cost.** None. A new shard that is elected with the vote of a node that has just restarted may still hold requests, as after any cold start.
