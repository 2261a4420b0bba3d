# Bug 34, in part: a slow provider took every descriptor

**Found by** an independent model tester of the connectors.

**How it showed.** Under `ulimit -n 4096`, with slow providers on HTTP/1.1, the node halted within 20 s because it could not open its next log file.

**Cause.** Only the callers' share shrank with the limit. Each provider could always have 2,048 connections.

**Fix.** A provider gets at most a sixth of the limit, and the gate holds the other calls back. Netty reports a socket that could not be made on a thread of its own, so that failure now goes to the loop.

**Test.** `DescriptorsTest` checks the shares for every limit. It is only arithmetic: the tester's script is what showed the node staying up.

**Cost.** Fewer calls in flight over HTTP/1.1 under a limit below 12,288.
