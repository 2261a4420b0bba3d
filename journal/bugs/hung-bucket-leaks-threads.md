# A bucket that hung leaked threads (B59)

**Found by** a model tester, on 0.6.0.

**How it showed.** A hang of 150 s raised the threads of the bucket's clients from 10 to about 20, and they stayed.

**Cause.** Each look for a new mount, each trial of a place and each new start of the backup opened a store. Each such store had a timer and a pool of connections of its own, and nobody closed it.

**Fix.** All buckets share one timer, and one pool for each set of trusted authorities. A store then holds nothing that needs closing.

**Test.** `RemountWatchTest.looksAtABucketThatIsAwayLeaveNoThreadsBehind`, which was expected to fail. It now counts all threads, and not only those of one name.

**Cost.** None that was measured. The pool allows more connections than a node has threads for buckets, so a bucket that hangs holds up no other.
