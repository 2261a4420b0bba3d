# Work leaves a sick or hot node

## The problem

Leaders were spread by count, and a node handed over only when its syncs passed 100 ms. So a slightly sick node hurt far more than a dead one: it kept its shards and turned their orders away, beside idle peers.
On rented machines this needs no fault. A host took a third of one node's core for minutes.

## Who decides

| Option | For | Against |
|---|---|---|
| The directory reorders the targets | One view of the whole fleet | A heartbeat, a commit and a map away, and the directory's leader may be the sick node. Not built |
| **The leader and its followers** | Two seconds, with no third party | Each node sees only its peers, so the rules must be stable by themselves |

Nodes that share a group exchange the readings of their [load monitors](load-monitor.md) four times a second, and time those messages to measure their links. The map's targets don't change, so the planner has nothing to undo.
A forwarded answer names the leader in a header. A fresh map would not do, since a node outside the shard goes by the target.

The directory does the slow part. A shard that has logged four times the median for minutes counts as several, stays where it is, and has other replicas moved off its nodes. Only unit tests cover that.

## The rules, and the runs that forced them

The first version had one rule: a node that is slow, and twice as slow as a peer, gives that peer all that it has room for. It passed every single fault at the first try. Everything else came from runs in which several things were wrong at once.

| What happened | Rule |
|---|---|
| In the simulation all disks turned slow together, and the leader noticed first | Wait for two more reports |
| A payment outage made all nodes compile new code. A node that had just given its groups away looked fit, and was handed all of its heir's. That made 860 terms in five minutes, and 200,000 orders got no decision | A resting node is no heir. An heir must have been fast for 5 s. A new leader settles for 4 s. A node that is only a little slow gives half at a time |
| On three separate machines one lost 35% of its core. It took a group back every 10 to 25 s, whenever its heir was slow for a moment, and each try cost seconds of a p99 over 200 ms | Only an heir that is overloaded for 5 s shortens the rest. Each failed try quadruples it. A node with much stolen time does not try |
| A hot shard was shed so hard that it looked light, and went from node to node | Its work over minutes counts too |
| A node with a slow link kept its groups for 20 s, since both peers were resting | Grave trouble that is not load may go to a resting peer |

The lesson is that a node's speed says little unless it is doing the work. Stolen time is the one reading that holds either way: it was 22% to 58% of the CPU that the sick machine wanted, whether it led or not, and mostly under 10% on the others.

## Measurements

`bench/sick-node/run.py` ran three one-core nodes with 24 shards at 6,250 `flash` orders a second. Each fault lasted 25 s. Other work kept the machine's other cores and its one disk busy. Each row is one run, and the p99 is that of accepts in the median second.

| Fault | Build | p99 | Slowest accept | Undecided |
|---|---|---|---|---|
| None | Before | 42 ms | 0.3 s | 0 |
| Stopped for 30 ms in every 90 | Before | 71 ms | 0.3 s | 0 |
| | First version | 42 ms | 0.6 s | 0 |
| Syncs of 80 ms | Before | 13,435 ms | 17.7 s | 27,097 |
| | First version | 40 ms | 1.5 s | 0 |
| A quarter of a core | Before | 10,814 ms | 16.3 s | 16,702 |
| | First version | 41 ms | 1.0 s | 0 |
| Links delayed by 50 ms | Before | 1,114 ms | 9.8 s | 0 |

The later rules were run with faults of 20 s, and with syncs off the loop.

| Fault | p99 | Slowest accept | Undecided |
|---|---|---|---|
| Syncs of 80 ms | 43 ms | 0.3 s | 0 |
| A quarter of a core | 44 ms | 0.9 s | 0 |
| Half of 5,000 orders a second on one shard | 42 ms | 0.2 s | 0 |
| Links delayed by 50 ms | 1,823 ms | 5.7 s | 0 |

The hot shard's seven neighbours left in 12 s, and `verify` passed. While two nodes carry the load of three, about a fifth of the later seconds have a p99 over 50 ms, against a tenth otherwise.

The delayed link stalled its connections for 5 s, probably while TCP's window grew. The groups left after 2 s, but both sides then forgot each other's reports, and four went back. Reports are now remembered for a minute.
In one more run no order went undecided and `verify` passed, but the slowest accept took 5.2 s, and the p99 was over 50 ms until the link was mended, 110 ms in the median second.

## A slow link

Three things were still wrong, and none was the choice of an heir.

- **The connections clog.** `ss` showed wide receive windows, and congestion windows that stayed at 40 packets or shrank. The kernel's BBR goes on sizing them by the shortest round trip of the last ten seconds. So queues grew, and a hand-over
  or a load report waited behind them. Java can't choose another algorithm, and a client's socket is not ours.
- **Clients kept using the node.** It still answered, and requests that went through it took four crossings of its link. They were enough to set the p99 for as long as the fault lasted.
- **The node doubted itself for 0.6 s**, though its peers' reports already showed that they were near each other.

| Option | Why not, or why |
|---|---|
| Dial again, for a fresh estimate | Three more round trips, and it drops what is queued. It does nothing for clients |
| **Followers give up a leader whose link is 430 ms behind** | They need nothing from it. It is only a pre-vote, so one mistaken follower changes nothing |
| The client leaves any node that is slow | That would spread an overload |
| The node refuses what it would forward | A node that is far away by design would serve nobody |
| **The node fails its health check, and a client asks that when answers come late** | Only the node can tell a link from a load, and stock balancers follow too. The check has its own connection, since the usual one is behind |

A clog shows as a report that is overdue while other messages keep coming, which a frozen node can't mimic. Two early versions moved groups wrongly. One took the first round trip after a stall of 0.5 s for a clog. The other did the same with the echo of a
report from before a restart.

These are single runs at 6,250 orders a second with 24 shards. In both the node handed over by itself.

| Build | Slowest accept | Undecided | The median second's p99 | First second within 50 ms again |
|---|---|---|---|---|
| The followers' rule and the health check | 2.0 s | 0 | 90 ms | 10 |
| Also without the doubt, and with [shorter waits](one-tick-a-request.md) and cheaper orders | 1.2 s | 0 | 32 ms | 6 |

The second run passed `verify`. Five of its 19 later seconds had a p99 over 50 ms, and the worst had 155.
The followers' rule acted in a run with 400 ms each way, at 150 orders a second on two cores. They led after about a second, the slowest accept took 2.3 s, none was undecided, and `verify` passed.

Two more faults of 50 ms in one run at the full rate left none undecided, and `verify` passed. Their slowest accepts took 2.3 and 1.3 s, and the limit held again after 8 and 4 s. In the first, the four hand-overs to one heir failed,
and those groups moved 3 s later. Probably only that heir's link had clogged, so the other follower refused its pre-vote. A follower now also joins an election if its own link to the leader is merely slow.
With that, two faults of 12 s cost accepts of 1.9 and 0.8 s, none was undecided, and `verify` passed. Their median seconds had p99s of 65 and 51 ms, but the load's own lag was 11 to 16 ms, so that run is void as a test of the limit.

The 2.3 s at 400 ms each way need no clogged connection: the simulation has none, and its slowest accept takes as long (K52). `CutLinkTest.noAcceptTakesTwoSecondsThoughTheLeadersLinkTurnsSlow` is expected to fail.
Of eight delays from 50 ms to 1.2 s, those of 400 ms, 500 ms and 1.2 s passed 2 s, and only for orders that were sent to the slow node itself. Through the others none took over 1.3 s.

## Near capacity, the hand-overs were the fault

A climb on three one-core nodes collapsed at about 17,000 orders a second, though the same nodes settle 21,000 when they are offered 34,000. Two traced runs showed two causes, both in these rules.

| What happened | Rule |
|---|---|
| At 17,000 a node that was 61% busy was slow for a moment, and gave four groups to peers at 60%. One of those filled up and gave four to the third, which then led 14. The cluster shed orders | Slight slowness begins no hand-over if the heir is over 55% busy, and this node is not clearly busier |
| With that rule, a node filled up for a second just before the step to 17,000. Its heir overloaded and shed down to its floor, so its groups looked light, and it gave ten away. Then 15 moved, and then 20, until one node led all 24. Only 4,700 orders a second settled | A busy node never leaves an heir with more than half of the groups that they share, which is what its death would. Stolen time lifts that limit, since it shows that load is not the cause |

So the rate of a group's log says little on a node that sheds. A count of groups can't be fooled in that way.

A third run, with both rules, had a much busier machine: the nodes were 70% to 80% busy at 17,000. No node came to lead more than 12 groups. But one that was full for a moment still gave four to a peer at 72%, and the cluster settled 14,500.
The surge to 34,000 that followed settled only 10,800, with the load itself 0.7 s late. So an heir is now filled to 95% only if the trouble can't be load, and otherwise to 80%. **That last rule has been tested only in simulation.**
