# Callers that hung up on a frozen node, and were then refused, were charged

**Found by** an independent model tester of the gate and the transport.

**How it showed.** 4,000 callers with no `Fencing-Token` each sent an order to a frozen node on a new connection, hung up, and got `backlog_full` elsewhere. The node woke on one core, and made
572 to 2,037 of those orders.

**Cause.** The guards of [bug 10](bug-10-late-try-after-refusal.md) both went by time. A pause was forgotten after half a second, while most connections were still in the listener's queue. And the
25 ms for a hang-up to be read could pass within one turn of the loop, with no socket read.

**Fix.** A pause lasts for as long as the listener keeps accepting full batches, up to 8,192 connections, and half a second more. The wait for a hang-up includes another read of the sockets.

**Test.** `PausesTest`, and `LateWritesTest` for the second part. The tester's script made 593 such orders before, and none in four runs after.

**Cost.** A node that wakes after 5 s with many connections queued answers writes with 503 until it has read them.

**Not covered.** A slow node that needs over half a second to read connections that were open before the pause has only the second guard.
