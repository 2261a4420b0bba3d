# Splitting a shard while orders go on

The number of shards was fixed, so a default cluster of 48 nodes left 24 leading nothing. A split must divide a Raft group, all that four services key by
shard, and a fence at each provider, and it must stay right when any of them is restored from before or after it.

## Which shard, and when

| Option | Why, or why not |
|---|---|
| A table of ranges, cut anywhere | It could cut a hot range finely. But the map, the backup, the providers' names and the archive would each need the table, also after a restore had lost it |
| **Halve the shards in the order of their numbers** | Chosen. Two numbers give every range, and a child's number gives its parent and its folder. Buckets are hashes, so load is even anyway, and no split helps one customer |

Splits go one at a time, so the shards are always numbered without a gap. One that must wait holds up the rest, and `shards show` says why.

## The rows

Copying the upper half to a new group takes as long as the store is large. Instead the leader appends a *fork* entry, and each replica checkpoints there and links
its files into the child's folder. Each half's first leader then deletes the other's finished orders by range, and reads and filters the open work [in steps](#dividing-in-steps).
A split waits while a shard has over 10,000 moving orders, 10,000 dead letters or 30,000 rows of queued work, which bounds that pause. Filtering lazily would lift the limit, but every queue and counter would then have to know of splits.

- **The map hears of the child last.** Had the directory placed the child first, a node's death would have frozen the parent's repair, or needed a way to take the child back. So the parent's replicas open the child themselves, and a node that hears of a higher shard looks for it beside its parent.
- **The parent applies nothing until the child has committed.** Otherwise two followers could skip the fork by a snapshot, and the upper half would be on one disk.
- **A newborn replica waits for nobody.** An ordinary start gate needs all three nodes, so one death at the fork would have closed half a shard. A process whose parent gate opened before the fork can have forgotten nothing of the child. It takes the lowest epoch, so a frozen twin of it gives way.

### Dividing in steps

Release 0.4.0 divided all open work in one entry, and its guard [missed the calls of final orders](bugs/bug-split-after-cancellations-crashes-nodes.md). A better guard does not help a shard that has already forked.

| Option | Why, or why not |
|---|---|
| Send a large entry in pieces | It is a new message, and 400,000 rows still stop the loop for 8 s, which loses the lead |
| Delete by short ranges in place of long keys | The entry would be a sixth as large with the longest ids, but would still grow with the rows |
| Serve at once, and have the queues skip the other half's calls | There is no pause. But a leader of 0.4.0 would make those calls, refunds included, and the counts need all rows read first |
| Close the shard with a mark, and divide behind it | A recovery under 0.4.0 would open it undivided |
| **Drop rows in steps before the services start, and divide the fence last** | Chosen. Each step leaves a fork that 0.4.0 could have made, so there is no new format and no cursor |

The parent learns the child's open orders only from their work, so it keeps those rows until the last entry. Intake's limits bound them.

We first thought that the steps could ignore the fence. But a term's first write ends a cold start, so an old copy whose leader took one step and died would never have drawn a new fence. The first step therefore draws it.
The backup likewise took a term's first write for the division, and now asks the fence.

The first guard scanned whole tables every second. With 1.66 million notes draining, each scan walked over their deleted rows for about 0.2 s. Long turns slow a drain by design, so it fell to 1,000 calls a second, and the split had not begun after ten minutes.
The guard now scans queue by queue, which lets the store skip those rows, and counts again only after 10 s. With both changes the same queue drained in under six minutes. We did not time them apart.

## The fences

An old copy of the parent must never call for orders that the child has handled. [The model](../tests/models/split.pml) charges twice without any one of these rules.

1. The parent installs the child's first fence, and only then replaces its own. A recovery of an old copy then either sees the child's name or loses the race.
2. It forks only when every region has its new fence. It makes no call from there on, so that none is in flight.
3. It may give the split up if a provider falls silent. A cold start always ends the split, but the shard may then be a copy whose original has forked. So it calls a region only once it has also *revoked* the child's first fence there, which fails if the child has run.
4. Recovery takes every name that was split off from the shard's buckets. A child's name has random digits, since a restored cluster makes the same number again.
5. A child's recovery also fences an ancestor that has taken its buckets back, by a recovery or by revoking.

The first design had the child wait for its parent's fence after the fork, which needed messages between the two groups. Rule 5 first recognised such an ancestor by its having the same fence as the child's name. The model found
that the ancestor may have drawn another since. So fences now keep 24 of their random bits within a timeline.
The model has one provider, one order, one copy that is started once and two recoveries: 788,420 states.

### A power cut in a split

At first a split had to be finished after a cold start. If a provider was then down, the shard could neither fork nor call, and its backlog grew past what one entry can divide. It shed new orders at 10,000, which broke the promise to take orders through an outage.

| Option | Why, or why not |
|---|---|
| Divide any backlog, over many entries | Six kinds of queue would have to resume a division after a failover, and the shard would still make no call to the provider that is up |
| Fork at once, and let the child wait for its parent's fence | The parent may draw another fence first, and the child would then close for no reason |
| Give up under a higher timeline, which rule 5 already saw | The backup, the keys of calls and the orders' versions all take a new timeline as proof of a recovery. An old copy would outrank its original in the backup before any provider had answered |
| **Revoke the child's fence** | Chosen. It is one more request to each region, and removes the state in which a split can't be given up |

We had rejected revoking because rule 5 could not see a parent that got its buckets back without a recovery. The answer is that the revoking fence is computed from the child's first one. A restored child that never ran recognises it under its own name, and then fences its parent and lists its calls.
The parent's own fence goes in first, so a child that sees the mark also sees whom to fence. Until this change the model also needed the pause in calls of rule 2, but only for a copy that forked after a cold start.

## The rest

| State | At a split |
|---|---|
| Backlog counts and shares | Divided so that they add up. The finished orders are counted half and half |
| Feed | The other half's waiting events become blanks |
| Archive | A family shares its root's folders, and both halves keep all slices, so no file moves. A search for lost orders and an erasure read the whole family's files |
| Jobs, actions | The parent keeps the counts and the list. A split waits for running jobs |
| Fencing tokens | The child's leap ahead |
| Backup | The child ships its log from the fork on. Until it has a base, a restore builds it from its parent's base and log. With `--backup-wait`, both halves hold their 202s until the store has that split and all before it |
| Regions | A child keeps its root's |

## What a second pair of eyes found

The seeds had passed 500 times before someone who had not written the code tried it on real processes.

| Find | Fix |
|---|---|
| The first design let the child start a base of its own, and restored the parent as before the fork until then. That lost 6.5 s of orders where the backup promises 2 | The child's backup rests on its parent's, which also ended the wait for `--backup-wait` |
| After a cold start a split could not be given up, so it forked with a backlog of 200,000, and two nodes stood still | At first it shed new orders at the bound. [Now it gives the split up](#a-power-cut-in-a-split) |
| A replica that reached the fork after the map had the child opened that empty, and waited for both peers. One death then closed the child | It waits up to 30 s for its own parent to fork |
| A restore named a later time than it had reached, since a new leader's first segment is empty | Empty segments don't count |
| `--to 65536` was accepted on three nodes, and can't be undone | At most 128 replicas on a node |
| Cursors of dead letters repeated letters, and previews of jobs were refused | A child takes its ancestor's place in both |

## Runs

Three nodes, a load and both simulators shared seven cores, at 4,000 orders a second. Six shards became 24 in 13 s. The slowest accept took 631 ms, no request needed a second try, and `verify` passed.
A second run, at 1,500 a second with an archive and a backup, killed a node in a split, grew to nine nodes, which split by themselves, and was restored from the backup. The slowest accept took 655 ms, and `verify` passed.

In a third, payment went down just as a split of the only shard began, and all three nodes were killed. The shard then took all 14,000 orders, split once payment was back, and `verify` passed.

Of the seeds whose services share a group, seven in ten ask for splits during their storm, with power cuts and copies aimed at the steps.

## Not tried

A child's restore through its parent has not met S3, damaged files or the expiry of `--backup-keep`. No split has run on separate machines, on a store of gigabytes, or above 4,000 orders a second.
