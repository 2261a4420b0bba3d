# Each split doubled the count of events that wait

**Found by** a model tester, on real processes (B49).

**How it showed.** 1,000 events waited for a receiver that was down. After a split into eight shards, `status` said that 8,000 did. The receiver then got 1,000.

**Cause.** Each half keeps the other's events as blanks, so that their numbers still fit, and counted those too. `feed=off` added the same figure to the discarded events, and a later split waited for it to fall.

**Fix.** A split records how many blanks there are, and up to which number. They are counted off as the feed passes them.
Release 0.6.0 keeps those two fields but does not count off. The count can then be too low, until the feed has passed the last blank.

**Tests.** `FeedOutboxTest.aHalfCountsOnlyItsOwnEventsAsWaiting`, which failed before the fix. The script passes on real processes.

**Cost.** Until a half has passed its blanks, it reads each event once more as it deletes it. A split's limit of 20,000 waiting events no longer counts blanks, so its division may also read those of earlier splits. It writes none of them.
