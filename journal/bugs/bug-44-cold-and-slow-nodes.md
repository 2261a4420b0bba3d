# A node that warms up doesn't vote, and a slow disk keeps its shards

**Found by** the project's own outside check and load runs, and listed as broken promises by a model reader of the journal. We reproduced all three parts on real processes.

All figures are from one run each of three nodes at 300 orders a second, on a machine whose 32 cores had a load of 40 to 60. The shoppers follow the map, and try the next node at once if one fails.

## A restarted node does not vote for 20 s: fixed at the second try

**How it showed.** Node 0 was restarted, and node 1 frozen 6 s later. None of eight orders was accepted.

**Cause.** The rehearsal ran before the node started.

**What we tried (8936bd38).** A node that holds replicas starts them first. They vote, and tell their leaders that they should not be given the lead. The HTTP port opens last. All eight orders were then accepted.

At first a cold leader gave way to any warm peer. After a power cut on all nodes, the first to be warm would then have been handed every shard at once. So it gives way only just after its election.

**Why it was undone.** A new model tester ran it with the default warm-up, where our scripts use none, and found three new bugs. A joiner asked its founders before their HTTP ports were open, so after a restart of all
nodes it ran on its old settings and keys, and at new addresses the cluster never came back. A node that couldn't open its port exited 0, because the shutdown hook was now added first. And `status` called a node `ready` while its port was closed.
The first still shows without the change if all are started at once (bug-40-new-addresses.md), but the change made it certain. Together that is worse than 18 s of refusals.

**Fix.** The replicas start first only if another node answers that it is *confirmed*, and so that the cluster is at work. When all nodes restart nobody does, and each warms up before it asks for anything, as before.
A node that fails takes its shutdown hook away, and one whose port is still closed reports that, so `status` does not call it `ready`. The rehearsal ends early if it would make the disk short, since it now shares that with live replicas.

With the default warm-up, on four nodes, a founder and then a joined node were restarted, and a peer frozen 7 s later. All 24 orders were accepted while their ports were closed.

**Tests.** `StartingIT.aRestartedNodeHearsItsPeersWhileItWarmsUp` failed before. It, `aNodeThatCannotOpenItsPortAfterItsWarmUpFails` and `whileNoOtherNodeWorksAJoinedNodeWarmsUpBeforeItAsksForItsSettings` guard against the three bugs of the first try.

**Cost.** The rehearsal shares the core with a follower's work. A node that reaches no confirmed node's HTTP port still warms up first.

## A slow disk kept its shards

**How it showed.** With syncs of 400 ms on one node, a quarter of all orders took over 250 ms for as long as it lasted, and up to 7.6 s.

**Cause.** The map's first node led whenever it was up and had caught up.

**Fix.** Replicas tell each other their usual sync time. A leader whose own is over 100 ms, and four times a peer's, hands over. The comparison is relative, so that a cluster whose disks are all slow moves nothing.
From 10 s after the disk turned slow, the slowest order took 78 ms. The node had its shards back 70 s after it was mended. Those first seconds are as slow as before, and so is a request that is sent to the slow node.

A new thread shifted the simulation's random numbers, and a failover between slow nodes then took 2.04 s against a limit of 2. The code before had the same tail, in 2 of 400 seeds: the shortest election
was over before its votes could be back. It is now 375 ms and not 250, and the worst of 400 seeds takes 1.91 s.

## A rolling restart and its 250 ms: fixed at the second try

"After" is with the change that was undone.

| `--warm-up` | Accept p99 before | Slowest | After | Slowest |
|---|---|---|---|---|
| 20s, the default of `node` | 113 ms | 601 ms | 50 ms | 161 ms |
| 0s, the default of `up` | 1.9 s | 2.7 s | **657 ms** | 1.0 s |

So the promise was missed only without a warm-up, which is how the outside check restarts nodes. A node let callers in before it had reached its peers, and held them. That change opened its port once its replicas knew their leaders, which the second try leaves out.
What was left is the first two seconds of a JVM that has loaded and compiled nothing.

**Fix.** `up` gives its founders 6 s of warm-up, which they skip unless the cluster is at work (`--quick-cold-start`), so `up` and a restart of all nodes take no longer. With 3 s, one
of two rolling restarts still missed the limit, at 262 ms. With 6 s both held.
At first a founder also wrote its log's 1 GiB then, which held its peers on the same disk up for half a second. It no longer does.

A node that returns to a cluster at work also keeps its port closed until its replicas have leaders, for 2 s at most. The outside check had once seen a waiting read end 1.8 s late at a node
that had just started. If a replica is still at its gate after those 2 s the port opens even in mid-rehearsal, so that the node can say whom it waits for. A founder on an empty folder now starts its replicas first too.

**Tests.** `UnfitLeaderTest`, `LineupTest`, `StartingIT.aFounderOfUpWarmsUpWhenItReturnsButNotWhenAllStart` and `aNodeThatReturnsLooksForItsLeaders…`.

**Cost.** A split vote is repeated a little later. Under `up` a founder's restart takes 6 s longer. An operator who gives `--warm-up 0s` still gets the slow first seconds.
