# Bases that share sealed files

## The problem

Each base was a full copy of a shard's rows. With a week stored that is 12 GB a shard every day, in two copies, for 1.8 GB of new orders. Before an old base was deleted, the next one was read back whole as well.

## The options

They were compared by argument.

| Option | Verdict |
|---|---|
| One pool of sealed files for the whole cluster, by name | The halves of a split would share their files. But one leader's deletion races with another's decision not to upload, and a store has no transactions. It needs leases or a grace time, and a node can stand still for longer than any |
| One pool for each shard | The same race, between a deposed leader and its heir |
| **A file lies in the folder of the base that first stored it, and a base shares only what its predecessor has** | Chosen. The predecessor is the current base, which is never deleted, so there is no race. Nobody writes in another leader's folder, as before |

A manifest names each shared file's folder. An expired base loses its manifest and every part that no kept manifest names.

- Before it shares a file, the writer lists its folder. A file that lacks either copy is stored again.
- A base shares nothing with one that was written under a former secret, so that secret can be dropped as before.
- A chain that starts afresh, as after a long outage of the store, remembers the last base in `former_base`. Otherwise each such outage would cost a full upload, during which nothing new could be restored.
- It does not do so after damage was found, or across a recovery. A restore with `--skip-damaged` replays the log, seals the same files again, and would then share the very part that it had skipped.
- Before older bases are deleted, only the parts that the next base added are read back. The older ones could replace no part that it shares with them.

## How often

A restore replays about 30 MB of log a second on one core, and a shard writes about 11 GB a day. With the old rule, a base was due when the log reached eight times its size, which with a week stored is never, so the log was a day long.
A base is now also due after 1 GiB of log, unless its unsealed rows are large. That is about every three hours.

The price is that most orders are uploaded twice: in their hourly run, and again when the day is gathered. One base a day, just after the gathering, would upload each once, but a node would then replay over half an hour of log.

## What it costs

A file of which both copies are damaged is now missing from every base that shares it, where each day's base had its own. The check that reads 4 MB a minute finds that within about two days, and a full base follows.

## What was measured

A shard with 1.7 million orders took 240,000 more in eight minutes, with a base each minute and its cuts scaled alike. The eight bases stored 62 MiB in each copy, for 44 MiB of new rows. There were only nine cuts, since a cut waits for a checkpoint, so no day was gathered.
A gathering would add about 35 MiB, which makes 2.2 times the new rows, against a goal of 2.

### Calls to the store

On twelve machines, 192 shards without any orders kept their store at six cores. There were two causes, which `BackupTrafficTest` counts on 24 simulated nodes with 48 shards:

| Calls for each shard | Before | After | Cause |
|---|---|---|---|
| A minute at rest | 312 | 20 | The row that marks a shipped segment woke the dormant shard, which then saved its clock, which was shipped and marked again. Entries of only clocks and marks now call for no mark |
| The first half minute or so | 555 | 207 | That, and every node read the folder of every group. With over 24 groups the nodes now take the first group's word for a minute, and ask more seldom as they wait |

**The first cure was taken back.** With it, `SilentWitnessTest.aPowerCutInAnOutageOfTheStoreWaitsForItOnlyWithBackupWait` failed: after a power cut in an outage of the store, a shard without `backup-wait` answered 503.
So an idle shard makes 312 calls a minute again, and the first half minute's figure is only known to be under 300. The cure is `idle-shards-rest-beside-their-backup.patch` in `experiments/unfinished`.

The test is right. A cold start does without the store only if the shard has [recorded it as absent](lease.md#which-witnesses-are-enough), and a shard learns that the store is down only when a segment of its own is 3 s late.
The needless segments are therefore also the only probe that an idle shard has. These trials were variants of that test, with the store down and then a power cut:

| The shard | Without the cure | With it |
|---|---|---|
| Has just taken an order, and the store is down for 5 s | Opens | Stays closed |
| The same, and it takes another order in the outage | Opens | Opens |
| The same as the first, for 60 s | Opens | Opens |
| Has been idle for 20 to 31 s, and the store is down for 5 s | Opens in 8 of 12 trials | Opens in none |

So the cure costs no order and no answer, but it widens the time in which a power cut keeps an idle shop closed until the store is back. The last row also shows that the manual's 3 s held only for a busy shard: an idle one first waits up to 4 s for its next segment.
A safe cure needs one probe of the store for each node, about every second, whose silence counts for all the shards that it leads. That changes when an absence is recorded, so it belongs in the lease's model first, and was not begun so close to a release.
It would save nothing under load, where every shard ships a segment a second anyway.

## What is left

Hourly files could stay out of the backup if a restore replayed the log faster. A restore can now [open before its sealed files are back](opening-early.md).
