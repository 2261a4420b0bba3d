# One node's failover was taken for a restart of all nodes

**Found by** an independent model tester of the core. A seed showed the same once `verify` held `charge: unknown` against the nodes' starts (bug 17).

**How it showed.** Six founders were started one after another. Much later, with payment down, one node was killed. One shard's stuck orders turned to
`charge: unknown`, and their replays got 503 "All nodes of its shard have restarted". No node had.

**Cause.** A replica vouches for its group once it applies a write of a leader that was elected after its gate opened. Two replicas can elect a leader while the
third is still at its gate. The third then opened in that leader's term, so no write of that term counted, however many days it lasted. If it won the next election it
declared a cold start.

**Fix.** A write also counts if the replica has had an append from that term's leader since it reached its floor. No process leads a term from before its own start, so such a leader has
either stayed up or has recorded the cold start itself. Votes and the floor are untouched, and so are the models.

**Test.** `ColdStartTest`. Its first version never reached the case: the late replica won, and handed the lead to the preferred node before it served.

**The first fix hid a restore.** It counted any append. A new model tester restored three nodes one after another. The first heard the old leader while it was still catching up, its
peers then came back on their copies and lowered its floor, and it vouched for a log that it had never reached. No order was looked up, and a charged order could be cancelled. I had argued only that the
leader was alive, and not that the replica had all that it had. `ColdStartTest.aReplicaThatHadNotCaughtUp…` fails on that version.

**Cost.** None.
