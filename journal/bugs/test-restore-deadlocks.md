# The tests' restore of an adapter's database could deadlock

**Found by** a full run of `.ci/run`, in which `StripeAdapterIT.anAdapterThatIsRestoredWithItsFencesDropsThemThoughAllNodesHaveRestarted` failed in `Postgres.restore`. The message was the server's whole log, and the run's summary kept only its first line, which came from `initdb`. So that run's own error is lost.

**How it showed again.** With leases renewed back to back, a series of twenty restores failed with the same first line. The log ended with `deadlock detected`.

**The cause** is in the tests' helper. It restores a dump in one transaction under a running adapter. The dump drops `fences` before the sequence `renewals`, and a renewal locks them the other way round. PostgreSQL ends one of the two, which was the adapter twice and then the restore. The adapter answers 503, which is right.

**The fix.** The restore first takes every lock, and gives all back whenever it has waited 50 ms for one. A failed program's message is now its own output. The summary of `.ci/run` keeps the first 8 and the last 16 lines of each failure's message.

**A second hazard** was found by reading, and has not been seen in a run. This helper and `Http2InteropTest` chose a free port, closed it, and gave its number to a server that starts later. Linux gave such a port to 14 of 100,000 other listeners. They now leave a closed connection on it, and it went to none of 100,000.

**It cost** nothing in the product.

**The test** is `RestoredDatabaseTest.restoresSucceedBesideRenewals`.
