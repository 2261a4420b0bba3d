# Each cancellation read every event that waited for another try

**Found by** a model tester who read the code for more steps that grow with the data, after [the split that did](bug-split-after-cancellations-crashes-nodes.md) (K83).

**How it showed.** In the simulation, payment's handler threw on 1,500 orders, which were then cancelled. The loop read 5.9 million rows.

**Cause.** A step that has no state of an order asks whether the order's start is being retried. Those rows are sorted by time, so it scanned them all.

**Fix.** `RetryIndex` keeps a hash of each such event in memory, from a term's first question on, and reads the earlier rows 256 KiB at a time. A cancellation that comes before it has read all is put off for a second. A stored index would have needed a new format, and a migration.

**Test.** `ManyFailedEventsTest`, which allows 30,000 rows.

**Cost.** Memory for one hash of each waiting event.

**Elsewhere.** We read the other scans of the engine and the services, in jobs, recovery, the feed, searches, keys and the archive's requests. They go by pages, with these exceptions, which have fixed bounds.

| Step | Its bound |
|---|---|
| A split's last entry | 10,000 moving orders, 10,000 dead letters, 20,000 feed events, and 100,000 displaced jobs |
| The search for the key of an order that was archived before 0.3.0 | 65,536 rows |
| Passing over the overdue stock checks of undecided orders | About one second's orders |
