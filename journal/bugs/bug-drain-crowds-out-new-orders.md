# K48: a draining backlog left new orders undecided

**Found by** a model that ran [the sale on twelve machines](../sale-on-twelve-machines.md). After 90 s without payment, the drain left 6,036 orders undecided, all in one set of three nodes.

**How it showed on one machine.** At first it did not. Three nodes with a whole core each took 13,000 orders a second through the outage and 90 s of the drain, and no try failed. It showed once each node
lost 40% of its core, as a small guest does, and the hosts took more during the drain. A node was then 99% busy and turned new orders away, while its backlog went on shrinking by 1,000 a second.

**Cause.** `CatchUp` gave a backlog at least 1,000 calls a second on each node, whatever the load, so that reads could not starve it. That is a seventh of what a whole core can do, but half of a small machine's share of the sale.
The node made room for them by shedding new orders, for as long as the backlog lasted.

We had blamed the removal of [a limit on delay](../draining-beside-a-sale.md). That was not put back. It could not go below this floor either: its own run still let 3,000 old orders a second through.
The twelve machines are gone, so it is an inference that their undecided orders had this cause. Each set of three has a quarter of the customers, so one slow host would explain them.

**Fix.** Behind an outage, new orders that pass the queue count toward that floor. A full node keeps only a tenth of it for the backlog, and one with room keeps it all. Reads alone still can't push it down.

**Test.** `CatchUpTest.aBacklogDoesNotOverloadASmallNodeThatCanJustCarryItsSale` failed before.

**On real processes**, with one run of each build. The script is at commit 185d7e7a:

```sh
WORST=0.55 WORST_NODES=3 experiments/finds/load/small_machines.py outage:40:20 withheld:30:10 --warm 45 --rate 6250 --shards 6 \
  --node-cores 0,1,2 --load-cores 3-6 --no-verify --work DIR
```

| In the 30 s in which the hosts took 55% | Undecided | Retried | Drained a second |
|---|---|---|---|
| Before | About 1,250 | About 37,600 | 3,000 |
| After | 0 | About 3,200 | 1,300 |

The second build also had [refusals under overload](../refusing-under-overload.md), and refused none in those seconds. In a harsher pair of runs one host took 60%, which leaves its node too little even for the sale.
About 7,850 orders were then not accepted during the drain before the fix, and about 1,000 after it.

**Cost.** A backlog drains more slowly on nodes that are over 72% busy, at worst by 100 orders a second on each. Waiting for a turn spends no retry budget.
A backlog that would outlast its outage has since been given [more of the node](../draining-beside-a-sale.md#a-backlog-that-would-outlast-its-outage-k48).
