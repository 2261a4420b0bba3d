# With `--service-nodes`, one cut link stopped a shard's orders

**Found by** an independent model tester of the core.

**How it showed.** With the link between a shard's intake leader and its payment leader cut, the shard went on accepting orders. After nine retry budgets all were
`pending`, and payment had had no call. Every group had all three of its nodes, and every node read `ready`.

**Cause.** Events went only from leader to leader. After a silence the sender asked who leads, heard the same node from its followers, and sent there again.

**Fix.** After each silence the stream takes the next way: through one of the subscriber's followers, which passes the delivery on and the receipt back, or directly again.

The report's other idea was to hand the lead on. A leader would then step down because of another group's trouble, and the directory would hand it back.

**Test.** `CutLinkTest`, with the link cut both ways and either way.

**Cost.** Once a follower's way works, the stream stays on it until the next silence or change of leader, at one more hop each way. Services that share a group, as by default, send nothing over the network.

**Not covered.** A leader that reaches none of the subscriber's three nodes has no way.
