# Pending orders stand still on a short disk (open)

**Found by** an independent model tester of the clients' record, on real processes. Commit d5dd352f, which counts stuck orders against a short disk's allowance, caused it. That stays, since without it the disk filled and a replay did not help.

**How it showed.** A warehouse with no health check was down for longer than the retry budget. 120 s after its return 704 pending orders had not moved. Replaying or cancelling the stuck orders freed them.

**Cause**, by the tester's reading, in `Dispatcher`: the stuck orders keep the allowance, and none is let through while the circuit is down, which only a call or a health check ends.

**Not fixed**, and there is no test yet, for lack of time.
