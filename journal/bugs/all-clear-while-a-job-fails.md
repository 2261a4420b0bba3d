# The health report was all-clear while a job failed

**Found by** model testers (B42).

**How it showed.** The list of returned refunds failed each minute, and the report was all-clear for 50 s of each. A shard at its `waiting-limit` had no finding, and nor had a timeout that was late or threw. The feed's age and the count of failed refunds were too high.

**Cause.** The report remembered failures for ten seconds, and knew nothing of work that did not happen. The two figures were reset only when their cause had gone altogether.

**Fix.**

- `PeriodicJobs` judges a node's jobs by the age of their last success. `ArchitectureTest` finds each class of the server whose timer sets itself again, and fails unless it has joined or is named with a reason. Jobs that had findings of their own, such as the backup and the feed, keep those.
- A durable timer is watched from the first time that it fires, by the age of its first row.
- `waiting_full` is a finding.
- When the oldest event that was set aside has gone, the next round of retries finds the oldest that is left. Until then the age can be too low.
- Failed refunds are counted by the minute.

**Tests.** `MisleadingHealthReportTest`, `MisleadingFeedTest.theFeedIsNoFurtherBehindThanItsOldestEvent` and `RecentFailuresTest` were expected to fail. `timeoutsThatAreLongOverdueAreNamed` and `TimerAgesTest` are new.

**What the scripts found.** With the tests passing, two of the testers' scripts still failed. The first fix of the feed's age scanned for the next event, and a scan does not see its transaction's deletes. The test had happened to remove the second key, and now removes each. And a patience of 100 s for the list left two reports of 118 all-clear, so it is 70 s.

**Cost.** A leader reads the first row of each timer once a second. A list that fails is asked for every 10 s. A timer that has not fired once under its leader is not watched, which happens only while the backlog is half full.
