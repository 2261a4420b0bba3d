# One old disk brings a replaced key back (open)

**Found by** an independent model tester of the clients' record, on real processes.

**How it showed.** All founders were off, all other nodes restarted, and one that was on an old disk started first. Every node then accepted the replaced key and refused the current one, until a founder started.

**Cause**, by the tester's reading: `Applicant` prefers a running member's settings to its own stored ones, and nothing says which are newer.

**Not fixed**, and there is no test yet, for lack of time.
