# A reservation stayed queued after every fault had ended

**Found by** the simulation, in seed 9232916 at d09c0a17. It is open, and only partly traced.

**How it shows.** The services run apart, and payment throws on one customer's events until the storm ends. Three minutes later, stock still has a `reserve` of that customer in its queue of retries. The run never comes to rest, so nothing is replayed. The judge then also finds cancelled orders of that customer whose hold or reservation still stands.

**Probable cause.** A call whose cancellation waits for a note is held back, and counts as failing until its retry budget ends, which was 900 s here. Release 0.4.0 withdrew it at once. The word that ends the wait probably lies parked at payment. If so, a replay ends it. That was not confirmed.
