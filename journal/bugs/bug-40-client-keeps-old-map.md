# The Java client never took a restored cluster's map

**Found by** an independent model tester of the nodes' environment.

**How it showed.** After a restore at other addresses, every `place` was `Undecided`, while a new client with the same seeds was served.

**Cause.** The client kept the map with the higher version, even when none of its nodes answered. A restored map's version is lower.

**Fix.** It takes any map when all the nodes that it uses are down, and an older one when it is given that three times running, which covers a restore at the same addresses. After a failed refresh it also asks the seeds. A wrong map costs only a forward, so erring this way is safe.

**Test.** `OrderClientTest.takesTheOlderMapOfARestoredCluster`.
