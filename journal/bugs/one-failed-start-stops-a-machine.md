# B73: one node that could not be started stopped its whole machine

**Found by** a model tester, after a public report of another product.

**How it showed.** The JDK was updated in place under `larkspur machine`. At the next restart of one node, the command stopped its healthy nodes too, and exited.

**Cause.** Java starts a process through a program in the JDK's folder, which refuses a JVM of another version. And `Supervisor` answered any failed start by stopping all.

**Fix.** The command forks by itself, which its small heap makes cheap. A restart that fails is logged and tried again every 2 s. Only a failure at the command's own start still ends it, since no node is serving then.

**Test.** `SupervisorTest.aRestartThatFailsIsTriedAgain`. The fork needs a changed JDK, which the tester's `jdk_update_stops_a_machine.py` makes.

**Cost.** None.
