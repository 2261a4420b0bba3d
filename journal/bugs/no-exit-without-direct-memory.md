# A node without direct memory hung (B51 and B61, in part)

**Found by** a model tester, on 0.6.0.

**How it showed.** Under a crowd of large answers, a node neither answered nor exited, and logged nothing. [Counting answers as they are written](large-orders-fill-the-heap.md) has since taken that trigger away.

**Cause.** The JVM exits only when its heap runs out. Netty puts a failed allocation into a write's promise, which nobody read, and each further try collected and slept on the loop.

**Fix.** All of a loop's sockets allocate through `WatchedAllocator`, which treats that failure as any other error on the loop. A node halts with 70, and its supervisor starts it again. The client library only hears of it.

**Test.** `DirectMemoryTest`, in a process of its own.

**Cost.** One more call for each buffer.
