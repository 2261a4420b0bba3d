# SIGHUP stopped a node for good

**Found by** an independent model tester, as a lead. The test below reproduced it.

**How it showed.** After SIGHUP, which log rotation and a closing terminal send, the node handed its shards on and exited with 0. Both supervisors take
0 for an operator's stop.

**Cause.** The JVM runs its shutdown hooks on SIGHUP as on SIGTERM, and ours always halts with 0.

**Fix.** The launcher ignores SIGHUP for a node, and the JVM keeps that. `supervise` ignores it too, or the node would be left with no supervisor.
Exiting with another code would have turned one rotation of all nodes' logs into a restart of all nodes.

**Test.** `NodeEnvironmentIT.aHangUpDoesNotStopANode`.

**Cost.** A node that was started in a terminal outlives that terminal. Ctrl-C still stops it.
