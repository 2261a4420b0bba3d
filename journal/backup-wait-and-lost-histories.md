# What a 202 must wait for with `backup-wait`

**The problem.** `backup-wait` promised that a restore loses no order with a 202. Two cases broke that.

1. A copy of the store from the last 4 s passed for the store, since the group noted its last segment only every 3 s.
2. Nodes that are resumed from snapshots of their memory have had no cold start. They wrote their next segment over that of the history which they had lost.

The first is closed by committing a segment's number before its replies leave. The second took four rules. The plan had only the first, and each of the others came from asking what the lost history or the resumed one might have done meanwhile.

| The case | The rule |
|---|---|
| The same leader goes on | A segment is written only if its name is free. Other contents there close the shard |
| The lost history had elected another leader, so the old chain's next name is free | After writing, the leader lists the chains. A later one under its own fence closes the shard. A leader that has only been deposed sees that too, but can't commit the closing |
| The resumed nodes elect a leader, and their log has outgrown the lost one | The group commits a *promise*, which is a number and the segment's digest, before it writes the segment. A new leader that finds a promise in the store which its row does not lead up to closes the shard |
| Another copy of the cluster begins a chain under a new fence, while this one still writes | That copy first takes the old chain's next name with an empty segment |

## Options for the third case

Only the option in bold was built.

| Option | Why not, or why |
|---|---|
| Compare terms and indexes | A resumed leader gives the same term and index to other entries |
| Close if the store is ahead of the committed number | So is the store of any leader that died between its write and that commit |
| Compare the segments' entries with the log | The log may have dropped them during an outage of the store |
| Announce every segment in the log | Each announcement needs shipping in turn, so an idle group would never rest |
| **Announce only the segments that a reply waits for** | Nothing changes without `backup-wait`, and a leader of 0.5.0 passes the promise on unread |

## What I got wrong

- **A closed group let everything pass,** since its recovery needs messages that no backup can have yet. That included the 202 of an order which was confirmed just as the shard closed, which is exactly when these rules close it. Answers are now held, and only messages pass.
- **A restored group lacked its last promise,** because that entry follows the segment's own entries. It would have disowned its backup, and refused orders until it had written a new base. The restore now writes that row.
- **After a recovery the group could have continued the lost chain,** whose terms and indexes match its own. A group that closes for this reason forgets that it ever wrote under that fence, and starts from a new base.

## Cost

Without `backup-wait` an order costs nothing more. With it, each segment costs two commits and one listing, which all its orders share, beside the write and read-back of two copies.

I ran `load --workload plain --rate 100 --duration 20s` twice on each build, in turn, with `backup-wait`, three nodes, three shards and a local folder. All shared three cores of a busy machine, so only the comparison means anything. This build also makes the dispatch call.

| | 0.5.0 | This build |
|---|---|---|
| Accept p99, ms | 118, 105 | 322, 235 |
| Files written for 2,000 orders | 1,920, 1,920 | 3,272, 4,136 |

So the wait more than doubles. Writing the two copies side by side would win part of that back, and was not tried.

## Tests

`BackupWaitTest` has each rule, and the two limits that stay without `backup-wait`. A planted bug that hides the cold start stands for the snapshots, and a planted segment for a leader that runs on. No real process was resumed from a snapshot.
