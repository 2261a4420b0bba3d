# The upgrade's test and the short chaos demanded a quick machine

**Found by** a run of `.ci/run` on a slow host, with a load average near 90 on 32 cores. The lanes `upgrade` and `next` failed, and their output was lost. `DemoIT.aShortChaosPassesAndLeavesNothingBehind` was in its last fault when its five minutes ended.

**How it showed again.** Each upgrade got two cores of a slow machine, beside busy loops and other clusters, and `chaos` got one core. We can't tell which of the first two rows failed in CI.

| What failed | The cause | The fix |
|---|---|---|
| The upgrades had accepted 97.2% and 94.4% of their first 12,000 orders, and the test demanded 99% | The rest were left undecided by overloaded nodes, which is allowed without spare CPU | While each node is away, the test waits until every shard has accepted a new order. No order may be refused or get an error |
| `down` failed with "The backup may lack the latest orders" | A node has 7 s to stop. The hand-over and the last flush took longer, though the sale had ended minutes before | The test first waits until the backup has everything, and lets the restore judge |
| `chaos` waited three minutes in vain in its first fault | The test replaced `LARKSPUR_JAVA_OPTS`, so it alone ran the optimizing compiler in all of its JVMs | It adds to that variable. The same core then passed all four faults in 377 s, so the test also waits longer |
| `demo` and `chaos` ended with P10 broken | [They took a starved machine for a healthy one](demo-fails-on-a-busy-machine.md) | See there |

No run hung after the disk was rolled back.

**Why the output was lost.** The test printed the nodes' logs after its cause, and some of its checks failed without a word. It now ends with the step, the command and its answer, and keeps its folder.

**Linux shares the CPU between sessions first,** if `sched_autogroup_enabled` is 1. Each node has a session of its own, while all of CI's commands shared one. Beside four busy sessions on each core, `larkspur --version` took over 20 s from a shared session and 10 s from its own.

**It cost** the demand for 99% while the load itself is late, when 80% is enough. `SPARE_CPU=1` brings that back, and the demand that `down` succeeds. [The changes to the tests](../changed-tests.md#tests-that-demanded-speed) are listed for a second reader.

**What is left.** On a starved machine, `down` can report a backup as incomplete that lacks nothing. The outside check's `smoke` failed once on a core that it shared with five clusters, since no erasure succeeded and so one promise had no evidence. That run also left out its last fault, since the nodes took over 60 s to be ready, and `smoke` does not count that as a failure.
