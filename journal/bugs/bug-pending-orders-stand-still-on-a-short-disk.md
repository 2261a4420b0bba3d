# Pending orders stood still on a short disk

**Found by** an independent model tester of the clients' record, on real processes. Commit d5dd352f, which counts stuck orders against a short disk's allowance, caused it.

**How it showed.** A warehouse with no health check was down for longer than the retry budget. 120 s after its return 704 pending orders had not moved. Replaying or cancelling the stuck orders freed them.

**Cause.** The stuck orders keep the allowance, and none was let through while the circuit was down, which only a call or a health check ends.

**Fix.** When the later steps have nothing to try, and have parked no call for 30 s, one order goes through, in an outage too (`Dispatcher.wantsAScout`). It probes for as long as its budget lasts.

**A wrong turn.** The pause first applied only once the gate had found the outage. That takes 16 failures on each node, so with a budget of 2 s 55 orders got stuck in 70 s, and after an unrelated change they filled the test's disk for good. Now 32 do in 120 s.

**Test.** `FullDiskTest.theBacklogFinishesOnAShortDiskIfNoHealthCheckShowsThatTheWarehouseIsBack`, in which 299 orders stood still before. In the tester's script all pending orders settled within 30 s of the return.

**Cost.** In a long outage on a short disk, each shard sends one more order to get stuck at the warehouse for each retry budget and 30 s. Once the allowance is used up, each order that gets stuck there holds the shard's others up for 30 s more.

**The same elsewhere.** Stuck orders count toward the backlog limit while their provider is down. By the code, a shard that they fill stays shut at a provider with no health check until one is replayed. They need that replay anyway, and no accepted order waits.
