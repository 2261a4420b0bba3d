# A clock that was set back kept erased data too long

**Found by** a model tester, on real processes. It is K81.

**How it showed.** With `--erase-within` at 60 s and a step back of 52 s, an erased address stayed on that node for 78 s, with no warning.

**Cause.** `Purger` measured its age by the time of day alone, since only that outlasts a restart.

**Fix.** Each second it compares that clock with the loop's. After a step back it moves its noted times back as far, also on the disk.

**Test.** `PurgeTest.aClockThatIsSetBackDoesNotPutAPurgeOff` fails without the fix, with and without a restart after the step. The tester's case now passes.

**A step while the node is down.** Purging at every start would rewrite every store in each rolling restart. Instead the node notes the time 50 times in each `erase-within`. If it starts before the last such time, the purge counts as old as it was then.
A smaller step hides only time in which the node was down. `aClockThatIsSetBackWhileTheNodeIsDownDoesNotPutAPurgeOff` was expected to fail, and passes.
