# What did not answer read as fast

**Found by** a model tester, in Chromium (B44).

**How it showed.** While every capture timed out, the view Latency gave captures 14 to 23 ms. A node that led eight shards was frozen for 6 s, and no shard read above 64 ms.

**Cause.** Only answered calls were timed. A shard was timed only by its leader, and a frozen leader times nothing. Each chart also showed the hour's three worst lines, which hid any later and smaller incident.

**Fix.** Failed calls are timed too, in a histogram of their own, so that quick failures don't thin out the findings about slow answers. Each node notes how long a shard has kept its oldest request waiting, from 200 ms up. It counts its own sweeps, so a node that was frozen blames nobody. The answer and the charts keep places for the slowest of the last five minutes.

**Options.** Test reads from the followers would have tripled those reads, and would have missed a failover between two of them.

**Tests.** `LatencyHistoryTest`.

**Cost.** A few comparisons for each busy shard in each sweep, and nothing for each order.

**What is left.** A failover during which nobody asks the shard anything leaves no mark.
