# The closing checks

## Release 0.6.0

A model tester who wrote none of the code ran these on a shared machine. No check found a lost order or a second effect. The seeds and the independent check of the promises found wrong answers, and [some are open](open-bugs.md).

### Every run of the outside check

Its 21 scenarios outside those of the market ran with seed 1, two at a time on ten cores. They and one run of the models kept those cores 55 to 80% busy.
During about half of the runs, builds and tests took the rest at idle priority. The disk was shared. The 27 runs of the first two rows made 4.6 million requests and 930,000 orders.

| Build | Held | Failed |
|---|---|---|
| caba8b5b | `crashes`, `partitions`, `providers`, `outage`, `lending`, `poison`, `elastic`, `twins`, `replaced`, `restore`, `rollback`, `backup`, `holds`, `waits`, `smoke` | `feed` (D10, D11, D14), `archive` (D11), `five-nodes` (D11), `split` (D8, D11), `zones` (D1, D8, P13), `resharding` (D13) |
| 51e097e6, with the fix b3ee2912 and the two new judges | `feed`, `archive`, `five-nodes`, `split`, `zones` | `resharding` (D13) |
| 09dec948, on three or four cores each | `restore`, `backup`, `archive`, `waits` | None |

So 20 of the 21 held in their last run, but no single build ran them all. Twelve of the first row's 15 did not run again after the fix. The last row's four ran again since recovery and the archive had changed.

**The release lacks the fix b3ee2912,** so the runs of this section that had it, and the last seeds, were of slightly other code.

### What failed

| Row | Cause | What was done |
|---|---|---|
| D11 in four scenarios, and D10 in `feed` | After a kill of all nodes, [one lost request kept a shard closed for 10 s more](bugs/bug-cold-start-waits-for-a-lost-request.md), into the next fault | **Open.** The fix was taken back, since a test of full disks failed with it. So the release is likely to miss these rows again. Such a kill had stalled a shard for over 16 s in four of 13 cases, and afterwards for 9.6 to 13.3 s in all eight |
| D13 in `resharding` | While four shards split on three nodes, the accepts' p99 was 390 ms, and 276 ms in the second run. The limit is 250. The slow accepts came in two bursts of about half a second, one for the first fork and one for the other three, and reached shards that did not split. [A fork's syncs](splits-side-by-side.md) are the likely cause, which was not measured | **Missed** |
| D8 in `split` | A wiped node took 14 of its 16 groups back, and the last two after a pause of 10.6 s. The limit is 10 s. The guess is again `NodeLoads.isSlower` | **Missed** once. It held in the second run, but nothing was done about it |
| D14 in `feed` | The judge did not allow that an erasure takes the metadata of an event that is still on the nodes | [The judge was replaced](changed-tests.md#two-stale-judges-of-the-outside-check) |
| `zones` | The script waited for a lost zone to be rebuilt after `repair-after`, which is no longer the promise, and then stopped early | [The script was replaced](changed-tests.md#two-stale-judges-of-the-outside-check) |

### Chaos

Each run has 24 or 25 faults at 150 orders a second, mostly on three shared cores.

| Workload and seed | Build | Outcome |
|---|---|---|
| `flash`, 484306 | The second above | **Failed** at its fourth fault, by a race of its own. It killed a node whose first row file was still empty, and found nothing to damage. 7228e0e2 fixes that |
| `flash`, 484306 | 46ff3c97 | Stopped by the tester at its third fault, for lack of memory |
| `flash`, 484306 | 46ff3c97 | **Passed**, with 98,210 orders |
| `olist`, 747097 | The second above | **Failed** P34 for 2 of 115,434 orders, by a mistake of `verify`. Every other promise that it judged held |
| `olist`, 747097 | 2940e14b, which mends that | **Passed**, with 109,379 orders |

Those two orders seemed to be reserved before their challenges had passed. In the ledgers each `resume` was answered 2 ms before its reservation arrived. But `verify` did not count `resume` among payment's operations, and moved its time by the warehouse's offset, which was 3.9 ms.
That is fixed, and `SteppingClockTest` fails without the fix. Judging the kept data again proved nothing: with restarted simulators the clocks were known less well, and it passed with and without the fix.

### The models

All 156 checks of `tests/models/check.sh` ended as they should, at 11cc2ee0: 29 hold, and the others fail without one part of their rule. It ran as two processes, one up to `membership` and one from `stand-in` on, in 58 minutes.

### The 17 finds in 0.5.0

They ran once at 46ff3c97, without their controls, and 15 passed as they are.

| Case | The original | What ran in its place |
|---|---|---|
| N1, goods that leave unpaid | No verdict, since 52b1ed55 has deleted its rig | The same script passes with the rig from before that commit |
| N7, a week's indexes in memory | No verdict, since its tool no longer compiles against the storage | A copy passes, with 1,302 MiB against the same limit of 3,072. It writes 22.5 million orders in the files of 0.5.0 with `bench/aged`, and links them 20 times, where the original linked 45 million ten times. The simulators had to be started, since a node is no longer ready without an adapter |

### Seeds

100,400 new seeds ran on successive builds from c089c999 on: 95,000 plain ones and 5,400 with the billions that add features, with offsets from 10000000 to 10100399. Only the last 12,800 ran on the release's rules, and one of those failed. So **20,000 in a row have not passed on the release.**

| Failures | Cause |
|---|---|
| 16 | They ran on builds that had a new mistake in recovery, which was mended within half an hour. They pass since |
| 4 | Two older bugs, now fixed: a fork that hung beside a stand-in, and a second restore that let waiting orders go on |
| 5 | The simulated operator or a judge, which were [changed](changed-tests.md) |
| 5 | [Still open](open-bugs.md): 10058034, 10082801, 10086073, 10096606 and 1082010072011 |

## Release 0.5.0

Unless a line says otherwise they ran at bf8f0def, which is before the last five fixes, and on a shared machine.

### The outside check

All 20 scenarios ran with seed 1, on 15 cores that were about 85% busy, and 14 held. No promise about lost orders or money broke.

| Promise | Where | What is known |
|---|---|---|
| D8 | `partitions`, `feed`, `zones` | Leaders stayed uneven for over 10 s. One went back after 20 s. A guess is that `NodeLoads.isSlower` held it back |
| D9 | `partitions` | A node on an empty folder gave no status. It probably answered 503 and named its peer there, which the check does not read |
| D11 | `crashes` | One accept took 1.001 s, and the limit is 1 s |
| D13 | `elastic`, `resharding` | The accept p99 was 286 and 436 ms, and the limit is 250 |
| D14 | `feed` | 24 orders failed. The five that were printed are erased, and the one that was read lacks its metadata in `order.placed`. The manual allows that, and the judge does not yet |

### Seeds

102,000 seeds from 9307000 ran on successive builds, from bf8f0def to 575dc52a. Of those, 48 failed for a split that did not happen. Of the first 26, 25 were [the judge's mistake](bugs/judge-counts-a-twins-split.md), and all pass now.
Of the others only [9345936](bugs/seed-wipes-the-only-cluster-id.md) has been traced.

| Failure | Seeds |
|---|---|
| An order is listed above a newer one | 9312575, 9352824, 9360977, 9375206, 9408002 |
| `hold_expired`, though no hold was near its end | 9331918, 9349942 |
| Another failure of P15 (Status is honest) | 9334357 |
| The cluster does not come to rest | 9345936, 9384199 |

### The rest

- [The earlier finds](closing-finds.md) ran whole.
- A model tester who wrote none of the code checked [a recorded load against the promises](../experiments/finds/promises/REPORT.md).
- Another opened [the data of all four releases](../experiments/finds/releases/REPORT.md).
- `chaos`, the README's commands from a fresh clone, and a new timing of `flash` have not run.
