# A clock that was set back kept erased data too long

**Found by** a model tester, on real processes. It is K81, and is fixed for a step while the node runs.

**How it showed.** With `--erase-within` at 60 s and a step back of 52 s, an erased address stayed on that node for 78 s, with no warning.

**Cause.** `Purger` measured its age by the time of day alone, since only that outlasts a restart.

**Fix.** Each second it compares that clock with the loop's. After a step back it moves its noted times back as far, also on the disk.

**Test.** `PurgeTest.aClockThatIsSetBackDoesNotPutAPurgeOff` fails without the fix, with and without a restart after the step. The tester's case now passes.

**What is left.** A step back while the node is down can't be seen, and still delays one purge by as much. Purging at every start would end that, but would rewrite every store in each rolling restart.
