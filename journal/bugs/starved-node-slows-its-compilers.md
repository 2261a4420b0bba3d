# A node that was short of CPU held its compilers back too early

**Found by** a model that ran `chaos` with all of its processes on one core, to trace a failure in CI.

**How it showed.** A node got 15% of the core. A minute after its start its loop took 11%, and each compiler about 1% at nice 10, though both still had work waiting. The loop was fully busy with 50 orders a second for the whole cluster.

**The cause.** A node [lowers its compilers](../stalls-on-the-loop.md) for good once its code is warm, which it judged by a loop that takes over 10% of a core and compilers that take under 5%. A node that gets only a little more than 10% of a core meets that whatever the compilers still have to do. Its loop then stays slow, and so keeps the CPU from them.

**The fix.** The 5% is now of the time in which the loop did not wait for a core, which the kernel counts. On a core of its own a loop hardly waits, so little changes there.

**It cost** nothing that we know of. The effect on a sale was not measured. A node with so little CPU is still slow, and this was not what failed in CI.

**The test** is `ThreadPrioritiesTest.aCompilerThatGetsLittleOnlyBecauseTheWholeNodeDoesIsSpared`.
