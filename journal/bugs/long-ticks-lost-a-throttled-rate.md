# Long ticks lost a part of a throttled rate

**Found by** the model that [lengthened the ticks](../choosing-the-tick.md), by reading what else depends on their length. No release had it, and no run showed it.

**How it would show.** While a provider answers 429, a node with ticks of over 20 ms would send less than its gate allows. The gate follows what was accepted, so its rate would then fall further.

**Cause.** A throttled rate saved up tokens for 20 ms. Queued calls are started once in a tick, so what was earned after that was lost: a fifth at ticks of 25 ms.

**Fix.** It saves up for a third more than a tick, if that is longer.

**Cost.** A provider that throttles may get 32 ms of calls at once, where it got 20.

**Test.** `LongTicksTest` got 82 of 100 calls without the fix.
