# A drained founder can't come back on an empty disk

**Open.**

**Found by** an independent model tester of the fixes for reused addresses.

**How it showed.** All founders were drained, and one was kept running for changes of keys. It lost its disk, and was started with its usual command on an empty folder. It stayed
unready, and the nodes that had joined kept their old key through a rolling restart. No order was harmed.

**Cause.** Two of our own fixes. An empty founder asks only the other founders, which are off. The cluster calls it, but `Link` hangs up on a node that has left unless it shows this
cluster's id, as its machine [may serve another cluster by now](bug-two-clusters-after-a-restore.md). And [settings count only from a founder with that id](bug-joiner-keeps-old-keys.md).

**Why it is open.** To the caller it looks just like another cluster's empty founder, and undoing the refusal brings back a worse bug, which stopped sound nodes of both clusters. No other fix
has been tried. One start with `--join` mends it, as the [runbook](../docs/runbook.md#a-disk-is-lost) says.

**Test.** `IdentityTest.andWhileNoOtherFounderRuns` is expected to fail. The simulated network has no handshake, so `Town` copies `Link`'s rule for it: a fix in `Link` must change that copy too.
