# Where to try to break the fixes of 0.6.0

Nobody but its author has tried any of these fixes on real processes yet. These are the places where each author, a model, thinks it weakest.

## The dispatch and the abilities

[A second reader has tried these](dispatch.md#a-second-readers-runs), and found one wrong answer of the adapter library, which is fixed. Untried are a raise with several regions of which one is old, and a restore of a library adapter's database under load.

## Providers' addresses

- Under load, change an address by the command and by an edited founder, to a proxy of the same adapter, to another adapter, and to a copy of its database. Kill the old address before, during and after.
- Do the same while some founders and joined nodes run 0.5.0, and then go back to 0.5.0.
- Swap two regions while a joined node is paused, and wake it after `recover`. No order may have calls at two adapters.
- Replace a provider with open orders, with and without `former:`. Restore to before that with every partial list.
- Restore with founders whose options differ, and found a cluster while one founder never starts.

A model tester played the first item by the command, on three real nodes at 150 orders a second. Another adapter, the warehouse, and a copy beside the live adapter were refused. Proxies were taken, also with the old
address dead or a node paused. A copy was taken once the old address was dead, as [expected](addresses-as-a-setting.md#cost). It refused all 284 calls, `status` named the lost fences, and the way back needed no recovery.
`verify` passed on all 15,000 orders. The other items were not tried on real processes.

## The Stripe adapter

- Give the fake's objects `created`, and honour `created[gte]`. Without those the mark never moves, and each reading takes the whole account.
- Restore the adapter's database under load, behind a pooler, with two processes, and during a long first reading. Then cancel, replay with another customer's card, and repeat keys. Compare with the fake's holds.
- List intents late or out of order. Throttle only the list.
- Keep refunds pending through a restart, a split, and a restore of the nodes. Keep a thousand pending, and count the requests.
- Give one order each status or 4xx at each step, beside healthy orders, and watch its `reason` and the gate.
- Capture and refund by hand at each stage.

A model tester who wrote none of it ran these on 9d097223, with one node, PostgreSQL and a fake of Stripe that dates its intents and honours `created[gte]`. It found no loss and no wrong answer.

| Run | Result |
|---|---|
| 286 orders at 14 a second, a quarter of them cancelled, through two adapters behind a TCP balancer. The fake listed a fifth of its intents 1 or 4 s late, throttled a tenth of the lists, and lost 3% of confirmations, captures and cancellations or their answers. A dump that was 6 s old was restored under the load | After `recover --replay`, 221 orders had exactly one charge and 65 no hold. Every repeated key gave its first order |
| 200 refunds pending through a killed node and a restore, and then 160 paid and 40 failed | All read right 6 s after their end, and Stripe had 200 refunds |
| Holds captured by hand in full, in part and for more, or cancelled, with and without a cancellation of the order | Each ended as docs/stripe.md says |

Two things are as documented, and may surprise. In the 20 s after a restart, those 200 young refunds made 127 requests a second, which is above Stripe's default limit, so the gate would have to pace them.
A hold that is captured in full and refunded, both by hand, counts as the order's capture, and the goods leave.
Not tried: a pooler, a restore during the first reading, a replay with another customer's card, a split with pending refunds, and each 4xx beside healthy orders.

## Restores

- Restore with `--before` under each provider fault, leave the orders parked, and look for any hold or capture. Try it with a sold-out item, with services apart, twice in a row, and at cluster version 5 with a node of 0.5.0 put back afterwards.
- Dismiss a parked capture, or give it a new card, with a restore between the request and its note.
- Replace each key, with one provider down and with both, put copied folders back, and use the old key on every route before and after `recover`. Do the same across two restores from the backup, and with `up`.
- Copy the backup's store, sell for a minute, and restore from the copy. Then try an idle cluster with one last order, which stops needlessly.
- With a real Kafka: add partitions after the backup, sell, restore, and compare each order's partitions.

A model tester has tried the first two on three real nodes at 9d097223, in one run, and broke nothing. It placed 35 orders: one for each of the eight faults on `authorize`, `reserve`, `book` and `capture`, one for a sold-out item, and two more with refused captures.
It restored with `--before` twice in a row, and neither recovery made a hold or a capture. Between the two it dismissed one parked capture and gave another a new card, and payment lost the answers to both voids.
Both orders came back with `charge: failed`, stayed out of the bulk replay, and the old card was not charged. Services apart, cluster version 5 and a node of 0.5.0 were not tried.

## The lease

- Copy all folders of a running cluster (SIGSTOP, `cp -a`, SIGCONT), and start the copy with other `--nodes`, as `LeaseIT` does. Do it idle and under load, with each provider down or flapping, during a rolling restart, and during a split. The copy must answer only 503, and the cluster must not close.
- Put old folders back with each mix of down providers, before the copy, after it and at the start. An old answer is a bug unless every witness that the copy waits for heard nothing after it.
- Take payment down, wait 3 s, and kill the nodes in any order and at any intervals. Orders must be accepted after the start. Try `hang` and `slow` as well as `refuse`, and the backup's store.
- Step the adapter's and the nodes' clocks, restart or restore the adapter's database while a copy waits, and pause the copy for longer than a lease.
- With `--service-nodes`, roll back intake alone while the steps are down. Start old folders of the directory's nodes first, and the others later.
- Roll 0.5.0 forward and back at version 5 with a power cut in between, also with an adapter that has no `/v1/leases` (simulator setting `"lacks": ["lease"]`).

## Backup and archive

- Delete, cut short or flip any one file under the archive, `archive-copy/` or the backup, under load, just before killing all nodes, and during an erasure with `erase-within=1m`. Read every order, and restore.
- Unmount, fill or hang (FUSE, SIGSTOP of SeaweedFS) the backup's store while orders are archived and erased. Archived orders must read, and none may leave the nodes with one copy. The simulation can't hang the archive's threads on the backup's store, so that case has no test.
- Erase a customer with the backup off, or under a leader of 0.5.0, and turn it on again. No store may keep or regain the address past `erase-within`.
- Change the cluster's secret, drop the old one after the scrubber's round, and then lose the archive.
- With `backup-wait`, checkpoint and resume all nodes, with and without an election, and with the store down at first. No 202 may leave.
- Stop nodes in every order and at every spacing with a sound store, and look for a false exit code 75. With the store down, look for a stop in which no node gives it.
- Step all nodes' clocks with libfaketime, restart them with one or both providers down, and use `restore --before`.

**Tried** by a model that wrote none of it, on three real nodes with folders, by `experiments/finds/two-copies/one_bad_copy.py` (at commit 185d7e7a). Nothing was lost.

| Step | Result |
|---|---|
| One copy each of 137 random files of the archive and the backup deleted, cut short or flipped, in a sale with 117 erased orders and `erase-within=1m` | `verify` passed on 10,500 orders |
| All nodes killed, and restored from that backup | `verify` passed, and no order was lost |
| The backup's folder taken away in a sale | No file was added to the archive, and `verify` passed |
| The whole archive deleted after that | Files came back from their second copies. Two had lost that copy in the first step, so their orders got 503 and the alarm named them. The message for a file that was cut short was unclear, and is mended |

`status` said "Nothing needs attention" after the first step. A damaged copy that no read meets is found only by the weekly check, as the manual says. Hung stores, a new secret, memory snapshots, spaced stops and stepped clocks were not tried.

## Keys and limits

- Take payment down, fill one customer's shard, lower the limit, and kill or freeze leaders while the backlog drains. Count 202s after `settings` has answered. Change the limit several times while a shard is down. Split during an audit. Kill a shard just after a lowering, and check that the former limit reopens the shop.
- Restore with loans outstanding, recover some shards only, and fill the shop. Check also that recovered shards do take orders within a second or two.
- With `--archive-after 2s --key-window 5s`, repeat UUIDv7s for minutes under clock steps, restores, refunds of archived orders, erasures and an archive that is down. Give one customer tens of thousands of archived orders, and send an old key that is new.
- Replace each key while a node is cut off, frozen, starting or joining. After any 200, try the old key everywhere, status included.
- Edit keys in `cluster.json`, and kill `up` at any moment.

A model tester ran these on three or four real nodes of commit 9d097223, and broke nothing.

| What was run | What was seen |
|---|---|
| With 1,500 orders of one customer waiting, a limit of 600, a split to 12 shards, and eight kills or freezes | No 202 among 8,200 tries |
| Four changes of the limit with a node down, a raise to 2,500 under faults, and a lowering to 500 with two nodes killed at once | The backlog stopped at 2,500, and no order was accepted after the lowering. In the drain, the backlog was at most 477 after a 202 |
| A restore in which the lenders' backups ended before their loans, and then an outage | Orders were accepted within 2 s of `recover`. They stopped at 815, when the 1,148 parked orders began to count toward the limit of 1,200 |
| 170 s of repeated UUIDv7s that lasted 7 s, with kills, freezes, a split, refunds, erasures and an archive that was away | None of 3,219 keys had two orders, and no new key with an old date was refused |
| 14 replacements of a key while a node was killed, frozen or starting | All of 44,000 answers to a confirmed old key were 401 |
| Six edits of both keys, with `up` killed after 0.4 to 8 s | The next `up` gave every node the new keys, and none took the old ones |

Not run: clock steps, a partial recovery, a cut network, and a customer with tens of thousands of archived orders.

## The health report

Poll `GET /v1/health` each second beside a sale, and look for `"status": "ok"` while any order, refund or note is not moving, or for a finding in a healthy cluster. Try faults with `match` or a small `share`, one region only, one node's network to a provider, an adapter that answers 200 with well-formed nonsense, a proxy that answers 404, a leader change in the middle of a fault, a split, a restore, a hung disk, and a backup or archive store that hangs without failing. Compare `/metrics` of all nodes with the report. Renew a provider's certificate without closing connections. Run `larkspur status --check` beside nodes of 0.5.0.

**Tried** by a model that wrote none of it, on three real nodes at 9d097223 beside five orders a second, by `experiments/finds/health/all_clear.py` (at commit 185d7e7a). It found no lasting false all-clear.

| Fault | The first finding |
|---|---|
| One order's capture hangs | `work_late` after 16 s |
| One order's booking is refused | `provider_failing` after 3 s. It lapsed as the retries spread out, so the all-clear returned for 3 s before `work_late` came at 16 s |
| The voids and stock checks of six orders are refused, and a node is then killed and started | Critical within 1 s, and in every report across the restart |
| The warehouse is frozen | `provider_down` after 7 s, which the nodes' `/metrics` had too |
| One order's dispatch is answered with garbage | None. A look-up should have settled it, but the order was not read afterwards |
| A split | `group_unreported` for a moment, while a new shard had not been read yet |

After the voids' fault ended, `work_late` stood for another 47 s, which is their backoff. A proxy's 404, well-formed nonsense, a hung disk or store, a restore, certificates and nodes of 0.5.0 were not tried.

## Older data and dead letters

- Start this release on version-4 folders while nodes of 0.4.0 or 0.5.0 start later. Run `migrate` with and without the mounts.
- Race replays, dismissals and cancellations against refused undos, with the services on separate nodes.

A model tester who wrote none of it ran these on 9d097223, and found no loss.

| Run | Result |
|---|---|
| The kept folders of 0.4.0 under 0.5.0 at version 4, with one node replaced by this release | It exited with the command that raises the version, and no byte of its folder changed |
| The same folders under this release, and then one node of 0.5.0 on its version-4 folder | The others refused it, and `status` named it. The text wrongly said that the cluster was at version 4, which is mended |
| 80 cancelled orders with intake and the steps on separate nodes, and Stripe's fake turning down three voids in four. 1,076 replays, 640 cancellations and 250 dismissals raced through all six nodes | 72 orders read `hold: none` and had none. The 8 that were dismissed read `unknown`, and no void had gone on behind their dismissals. The other 242 dismissals got 409 |

Not tried: a node of 0.4.0 itself, of which no build was at hand, and `migrate` with mounts.
