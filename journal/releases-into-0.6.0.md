# Earlier releases, absent files and a growing archive, tried on real processes

A model tester who had written none of the storage code made these runs before release 0.6.0. Each is one run, on three cores that up to five clusters shared. No order was lost, answered wrongly or made twice, except for the files that the tester deleted in [one run](#a-false-all-clear).

## The five earlier releases

The releases were built from ec5ea85, e63b189, 912a4ac4, e7dad023 and c145361c. Each wrote its own folders, archive, simulators' ledgers and, from 0.4.0, its backup. The scripts are in `tests/upgrade`, and were made from those of [the last release's check](../experiments/finds/releases/REPORT.md).
`every-state` leaves orders in some sixty states. It compares each order, its keys, its customer's list, the export, the dead letters and the ledgers after the upgrade, and again after changes, sealing, and the loss of every file of the archive. Without `--short` it also splits the shards, and restores twice.

| Run | Orders | Commit | Result |
|---|---|---|---|
| `every-state 0.1.0 --archive` | 232 | caba8b5b | The first run failed, as [below](#a-false-all-clear). It passed once the script waited for the second copies themselves |
| `every-state 0.1.0 --archive --short`, going by `status` again | 232 | d7a2ac5e | Passed |
| `every-state 0.2.0 --archive --short` | 232 | caba8b5b | Passed |
| `every-state 0.3.0 --archive --kill --short` | 232 | caba8b5b | Passed |
| `every-state 0.3.0 --archive --restore --short`, from copies of folders | 232 | caba8b5b | Passed |
| `every-state 0.4.0 --archive --short` | 256 | caba8b5b | Passed |
| `every-state 0.4.0 --archive --restore --short`, from its backup | 256 | 54c6ec2c, before its last rebase | Passed |
| `every-state 0.5.0 --archive --kill` | 256 | caba8b5b | Passed |
| `every-state 0.5.0 --archive --restore --short`, from its backup | 256 | d7a2ac5e | Passed |
| `every-state 0.1.0 0.2.0 0.3.0 0.4.0 0.5.0 --archive --short`, one after the other on the same folders | 1,208 | caba8b5b | Passed |
| `stripe-tables 0.5.0` | 56 | caba8b5b | Passed |
| `stripe-tables 0.4.0` | 56 | 54c6ec2c, before its last rebase | Passed, with 481 old rows unchanged |
| `roll-with-clerks --rough`: forward, back, forward and the raise, with wiped disks and splits, then a restore by each release | 1,942 | caba8b5b | Passed |
| `tests/upgrade/test last`, which ends with `verify` and a restore | | caba8b5b | Passed |

That run of `roll-with-clerks` also had a storefront on 0.5.0's Java client, which is `OldShop.java` of commit 185d7e7a. The kept script lacks it, since it belongs to no module, and has not been run since that edit.
The manual lacked one fact: folders of 0.3.0 or earlier start at cluster version 6 without a raise, so their adapters must be upgraded first.

### Where the checker was wrong

Earlier runs failed for five reasons that lay in the scripts. Each was checked against the manual before the script changed.

- A refund has new fields in 0.6.0, so the same version of an order reads differently on two releases. Only the fields that both have are now compared.
- After a restore, `replays` is `null` at cluster version 6, and is the backup's count below it. A dead letter moves to the next service if recovery finds that its call was made.
- `amount_refunded` falls when a bank sends a refund back.
- A restored cluster has no backup unless its founders are given one. With the archive's files deleted, its old orders then rightly got 503. The detail of that 503 speaks of restarted nodes, and only `status` names the cause.
- The power cut also hit the simulators' folders, and a customer's later orders had the address that had been erased.

### A false all-clear

The script turned the backup on, waited until `status` no longer warned of `archive_lacks_copies`, and deleted the archive. Orders of 0.1.0 were then gone from both stores. The first roll call came a minute after a start or a change of place, and the warning ten seconds later still. The manual tells an operator to delete the copies in the backup's former place on that very all-clear.

| Option | Verdict |
|---|---|
| Say in the manual that `status` is silent at first | My first answer, and no fix |
| Warn until the first roll call, at its old time | A minute of warning after every start |
| Store in the shard that its files have copies | It would spare the warning after a start, but needs a new format |
| **Warn about each led shard until this node has compared both stores, and compare them at once** | Chosen, in d7a2ac5e. It costs a short warning, and one listing, after a start or a node's first lead of a shard |

Nobody has timed that listing, and so the warning, on a large archive in a bucket.

## Sealed files that are away

`files-away` gives three nodes an ext4 disk of their own, and cuts its power by shutting the file system down without a flush. Files are sealed every 4,000 bytes, so a shard has about five. After each event it tries reads, reads by id, lists, repeated keys and repeated refunds of 120 orders once. Half of the keys are UUIDv7s. Each answer must be the true one or a 503 other than `order_unknown`.

| Run | 503s for 120 repeated keys | Result |
|---|---|---|
| `absent split erase power archive restore wipe`, at the day's first commit | 76 to 92 | Passed |
| `absent erase full erase restore power --lose-orders --cut-the-return` | 85 to 109 | Passed |
| `damaged erase split power archive full restore` | 0 to 103, just after each new damage | The shard's replicas stuck at first. Passed with the fix |
| `ruined erase split wipe archive power` | 77 to 91 | Two shards closed at first. Passed with the fix |

Both faults cost only availability, and 54c6ec2c mends them:

1. **Two replicas had given up their rows, and held the only sound copies of the third's damaged files.** They lent none, and the third's snapshots failed for good. A replica with lost rows now lends its sound files.
2. **A replica that was being rebuilt answered that it knew no such file.** Its peers took that to mean that the file had been gathered, and gave up their rows for a snapshot that nobody had. So one file without a sound copy closed its whole shard. An empty replica now says only that it can't help.

What is left: while no copy of a file is sound, no lost replica of that shard can be rebuilt. If all three replicas have given up their rows, an operator must still copy files between them. A split waits while recovery has undecided orders. `grow` was not run, and nor was a bucket.

## Archiving and erasing keep up

One node on its own core had one shard of 2,120,000 orders, with an archive and a backup in folders, beside 250 orders a second of `flash`. A day was shrunk to 101 s, so 3,000 orders fell due each second on that one node, which is twelve times its share. The build was 54c6ec2c before its last rebase.

```sh
bench/aged/run make D --orders 2120000 --minute-millis 70 --nodes 1 --shards 1
NODE_CORES=3 bench/aged/run measure D start keep_up --rate 250 --seconds 100
```

| Day | Archived | Seconds of sweeping | Due and waiting, least and most |
|---|---|---|---|
| 1 | 281,786 | 40 | 144,101 and 311,911 |
| 2 | 186,699 | 16 | 314,925 and 562,898 |
| 3, with `kill -9` in a sweep | 375,720 | 45, without the 14 until it went on | 234,299 and 426,229 |
| 4 | 407,573 | 28 | 249,177 and 563,050 |
| 5 | 154,375 | 14 | 138,196 and 396,112 |
| 6 | 0 | 0 | 399,269 and 696,431 |

Sweeps come a third of `archive-after` apart, which here is two and a half days, so the orders that wait rise and fall. The next sweep began just after the sixth day. Sweeps took 7,000 to 14,500 orders a second, and the later ones were no slower. After the kill the node was ready in 9.1 s and archived again 4.6 s later. The counter came to 1,406,153 of the 1,406,409 orders in those runs, and was last read up to a second before the kill, so no sweep began anew.

| Erased, with 86 files and 192 MiB in the archive | Until each 202 | Files rewritten | The sweep |
|---|---|---|---|
| One customer | 0.4 s | 3, with 4.7 MiB | 0.9 s |
| 100 customers, with `kill -9` after 32 files | 0.42 s | 83, and none of them twice | 38 s. It went on 6.6 s after the node was ready |

The measure first looked for the rewritten files in the wrong folder. So I stopped it there, and called its function for erasures by hand on the same cluster. It has not run in one piece.

- **The sale's latency beside a sweep is not known.** Its runs had accept p99s of 19 to 477 ms, and lists' of up to 8 s. One had 17 s, and 574 of its 25,000 orders were not accepted, probably the run with the kill. Up to four other clusters shared the load's two cores, so I can't say what the sweep's part was.
- **`verify` failed afterwards,** on P15, P16 and P20. The erasures' notes lead it to the made-up old orders, for which no provider has had a call. With its limit on examples raised, all 13,783 complaints named such orders of the 102 erased customers. The old orders of 200 sampled customers read as they were made.
- **Lowering `archive-after` starts no sweep.** The next comes when it was due, which may be a day later. My first design of the measure stalled on that.
- Release 0.5.0 was not measured, and nor was a larger archive. That an erasure rewrites one file for each sweep agrees with [the estimate](archiving-sealed-orders.md#what-is-left) of how its cost grows with history.

## The soak run

`bench/aged/run soak D --days 10` passed at d7a2ac5e. In 90,000 orders a node's rows levelled off at 11 to 13 MiB, and the last purge was never older than 0.68 of `erase-within` at a day's end. `verify` passed before and after the restore. The largest resident memory of a node rose from 1,109 MiB on the second day to 1,380 on the tenth, and had not levelled off. The heap may take 1,536, so this run can't tell that from a leak.
