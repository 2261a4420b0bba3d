# Bug 39: a clock that is behind at boot, and a log that nobody reads

**Found by** an independent model tester of the machine around a node.

## The clock

**How it showed.** After a loss of power one machine booted years in the past. Its node said "not valid yet" and exited with 2, the supervisor gave
up, and the other two waited for it at the start gate long after the clock was right.

**Cause.** Every failed check of the node's own certificate counted as a mistake in the options.

**Fix.** A certificate that is only outside its dates exits with 1, so the node is started again. That covers a clock that is ahead too. The unit
also starts after `time-sync.target`.

**Test.** `NodeEnvironmentIT.aNodeWhoseCertificateIsOutsideItsDatesMayBeStartedAgain` moves the certificate and not the clock. It got 2 before the fix.

**Cost.** A node whose certificate has really expired starts again every 2 s, and says why each time.

## The log

**How it showed.** With the pipes of their standard error full, two nodes froze at the first line that they logged about a dead peer, and ignored SIGTERM.

**Cause.** Logback wrote on the thread that logged, which is mostly the node's one loop.

**Fix.** A node's standard error is a queue of 4,096 writes with a thread of its own. Past that, lines are dropped, and counted in a later line.
Every way out of the process first waits up to a second for the queue.

**Why not `AsyncAppender`.** It was the first idea. But a command's last error goes to standard error directly, and would still hang the exit.
It also drops lines in silence, and the JSON encoder would print a line's arguments on another thread than the one that owns them.

**Tests.** `NodeEnvironmentIT.aNodeServesAndStopsWhileNothingReadsItsLog`, where the node never became ready before the fix, and `NonBlockingOutputTest`.

**Cost.** A SIGKILL can lose the lines that are still queued. Behind a stalled reader an exit takes up to a second longer. The JVM's own words, as when it runs
out of memory, are still written directly.
