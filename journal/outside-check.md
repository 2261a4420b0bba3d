# What the outside check found

The pipeline and `verify` could share a mistake, so [the outside check](../docs/guarantees.md#how-they-are-checked) was written from
the manual alone. No run broke a safety promise. It found two faults of timing, and a try by hand found a worse one.

| Full run | Cores | Broken in the pipeline | Broken by the check itself |
|---|---|---|---|
| Seed 1 at 01f8293 | 8 | P11 on 1 answer of 25,780 | D1: it sent a warehouse rule to payment, which ended `providers` early |
| Seed 2 at 283eb2b | 8 | P10 on 3 of 9,412; P23, a stall of 3.3 s | C1: the client ran 1.0 s late. P13: it failed to record three cancellations |
| Seed 1 at 97a4649 | 8 | P10 on 1 of 9,819; P23, a stall of 3.05 s | None |
| Seeds 1 and 2 at 73075ce | 12 | None | None |

Two unfinished runs came before these, and broke D1, D3 and P23. The check then ran three clusters at once, and ordinary reads took
a second, so it was cut to two, without the optimizing compiler. The limits of 3 s were the same in every run of the table.

**The late clock (P10, P11).** The clock behind `attempt` and the budget started up to 3.3 s after payment failed. An order from the
first second still read `pending` at 28.2 s of a 25 s budget, and another showed attempt 1 at 4.1 s. Attempts now count the time that
the outage took to notice (34363bc). Their worst lag went from 3.1 s at 97a4649 to 1.7 and 2.4 s, so the margin is small.

**The stall after a wipe (P23).** Twice, a node killed and restarted at once on an empty folder stalled a shard for over 3 s. Four
other wipes took 1.3 to 1.6 s. The first guess, another cluster starting on the same cores, could not explain the second time.
Failover was then tightened (bd9ea25), and four wipes took 1.2 to 1.3 s. Those runs also had more cores and a quieter machine, and
the stall was rare, so they don't prove that its cause is gone.

**The foreign folder.** A node started on a copy of another cluster's folder, with the same number and shape, was not refused. Both
healthy peers halted, and did so at every start until that folder was emptied. No order was lost. A folder is now tied to its
cluster's secret (723d06e). In the same try at 73075ce the node exited and named the cause, its peers went on accepting, and after
it came back on an empty folder `verify` passed.

## After the directory

The check gained `elastic`, `zones` and `split`, customers' tokens and rows D7 to D13. Their limits were set before their first run.
The machine was busy throughout.

| Seed and commit | Cores | Scenarios | Broken in the pipeline | Broken by the check itself |
|---|---|---|---|---|
| 1 at 1aacc2d | 4 | crashes, providers, outage | P8 | D1: no rows on disk to damage |
| 1 at 84be116 | 4 | elastic, zones, split | D8 (drain undone, which ended `elastic` early), D12; P23 and D10 (starved node) | |
| 1 at 84be116 | 5 | partitions, poison, five-nodes | None | |
| 2 at b6956b6 | 4 | elastic, zones, split | D8 (uneven, which ended `elastic` early), D12, D13 (0.27 and 0.28 s) | P19, twice |
| 2 at b6956b6 | 5 | crashes, providers, outage | P8 | |
| 1 at 8088d9f | 7 | elastic | | It didn't start on Python 3.15 |
| 1 at 8088d9f | 7 | elastic | D8 (drain undone, uneven), D12 | |
| 2 at 3b6e0ab | 7 | elastic, partitions, poison | D8 (uneven), D12 | |
| 1 at 6ffdd28 | 7 | elastic, split, archive | D13 (0.38 s) | It missed the undone drain, since it wiped another node |
| 1 at d38b854 | 7 | elastic | D8 (drain undone) | |
| 1 at 36778e6 | 11 | All ten | P8, D8 (drain undone) | P13 |
| 2 at 36778e6 | 11 | All ten | P8, D8 (drain undone) | |
| 1 at 36778e6, with the check mended | 11 | poison | None | |
| 1 at 858c341 | 11 | All ten | P8, D8 (drain undone) | |
| 2 at 858c341 | 11 | All ten | P8, D8 (drain undone), P23 (661 look-ups; cause unknown) | |
| 1 at ef7ef09 | 11 | elastic | D13 (0.34 s) | |
| 2 at ef7ef09 | 11 | elastic | D13 (0.37 s) | D8, D1: it drained a node that was still empty after a resume, and waited for a move. It now waits for the resume's moves first |
| 1 at d6d447a | 11, shared with the two runs above | All ten | P8, D13 (0.28 s) | |
| 2 at d6d447a | The same | All ten | P8, D13 (0.31 s) | D8, D1: the same race |
| 1 and 2 at 8bda7e2 | 16, idle | crashes, elastic, zones | D8 (uneven totals) in both. The drain and D13 held | |

- **A drain undone (D8).** A draining node that had joined was started again on an empty folder, and became active unasked. Fixed in d6d447a.
- **Uneven at rest (D8).** After a drain from six nodes, five held 14 to 16 replicas, or led 4 to 6 groups. The manual had promised "within one". It
  now promises that for each service, with the directory on top, and for a while the check followed it. The placement had not changed, so
  a review rejected that as an easing, and the first test is back. It fails until the planner evens out totals.
- **A cold node sheds (D12).** For 1.2 to 3.5 s after its start a node answered nearly every order `overloaded`, and was handed
  leaders before that ended. Each rolling restart failed 93 to 198 orders twice. The check's shoppers try again after 50 ms, through
  any node, and heed neither `Retry-After` nor `/readyz`. Since 20c031d a late node always takes some orders, and D12 has held.
- **A slow leader (P23, D10).** Running for 40 ms in every 200, it kept its shards and refused all their orders for 4.3 s. After 20c031d they waited 0.2 s.
- **The limit (P8).** With 24 shards and 250 orders for each, refusals began at 82% and 86% of the limit. With three it had held. This is open.

Three more things in the check were changed after they failed. It replayed at the end only while orders were stuck, so in one run 96
letters of cancelled, poisoned orders stayed (P13). A replay by hand cleared them, and it now replays while any letter is left. It now waits for checkpoints before it damages rows, since those come after
40 to 60 s. And P19 had flagged two reservations that the warehouse executed late, after a cancellation had voided the hold. Both were sent
under a live hold and then released, and the promise binds only bookings to the moment of execution. So a reservation is now judged by
when the warehouse received it.

A review by someone who had not written them accepted those three and the mended race, with two remarks. The wait for checkpoints had
delayed every other fault of `crashes` too, and now delays only that one. And a letter wrongly left on a final order would now be
replayed away unnoticed, which was mended later.

With 24 shards a quiet one can go 1.5 s without being sent an order, which the old measure of a stall counts. It is kept, with its 3 s.
The 2 s of D10 applies to a new one, the wait, which starts when an order is sent.

## On separate machines, with lending and the feed

Python can't offer 25,000 orders a second, so the fleet's shoppers are a Go program that writes the same record. Each shard's record is judged
alone where it lies, and only tallies travel. The judge took 19 KB for each order, more than a recorder's machine had for a shard. Parsing lines in
batches and sharing strings brought that to 12 KB.

| Run | Commit | Orders | Broken in the pipeline | Broken by the check itself |
|---|---|---|---|---|
| Fleet on loopback, 2,000/s | f8e6bba | Not judged | | The recorder never dialled a restarted node again |
| The same | 25a669b | 660,854 | D12, once: a joiner was `active` in the map for the 20 s of its warm-up, with its port closed. It now joins afterwards (72454ee) | |
| One machine, seed 1, all twelve, 12 cores of a busy machine | 0177667 | 290,860 | None | |
| One machine, seed 2, `elastic` | 7ff655f | 57,992 | None | |
| 12 one-core machines and 3 that join, 25,000/s for 250 s | 7ff655f | 4,149,289 | P9 (timeouts), P10, P21, P23, D1, D3, D8, D10, D11 | C1: two recorders ran 1.3 and 1.6 s late. Reading 10,000 letters made the replay 46 s late, so it now reads 4,000 |
| One machine, seed 2, all twelve, 11 cores of a busy machine | cc8ea99 | 341,557 | None | |
| One machine, seed 1, all twelve, 11 cores, of which four were shared | 7b3086d | 355,140 | D12, on 3 orders | |
| One machine, seed 2, all twelve, 11 cores | 7b3086d | 340,744 | None | |
| 24 one-core machines and 3 that join, 25,000/s for 370 s | 7b3086d | 7,829,265 | D3, D8, D10, D11, D12, D13 | C1: two recorders ran 1.2 and 1.4 s late |

**The twelve were overloaded** before the first fault, on hosts that 230 other machines shared. They took about 20,000 orders a second, and one trio
only half of its part. No safety promise broke. Three things were worse than slow:

- A leader in that trio was cut off for 10 s, and two of its shards had no leader for 11 s. The other five faults of single nodes cost under 1.6 s.
- A wiped node, a rolled-back one and the one that was cut off were still not ready after 60 s, and the join took 133 s.
- The outage began while nodes were recovering from a loss of power, and its fourth second saw 13,772 calls, against a limit of 2,500.

Elections and catching up under load were then changed (6b517aa). The last run has twice the nodes, since the promises of time assume CPU to spare, and its faults lie further apart. So it
doesn't show that those changes cure the twelve. It was expected to have room, and had none: nodes turned orders away from the 15th second on. Their CPU was not measured,
so it is open whether the hosts were slow or this load costs more than `flash`.

**D7 was replaced.** It said that a shard refuses only at its even share of the limit, which the manual then said and no promise does. Under skew,
P8 needs a busy shard to pass its share. The limit is never passed, so another shard must then refuse below its own, and no system could keep all three. D7 had
guarded against two things, and each has its test now. No shard may refuse under a twentieth of its share. And once all shards refuse, they must
together come to hold the whole limit. Both `outage` and the new `lending` held exactly 6,000 of 6,000. The first try at that count gave 6,266, since
it included orders that were refused in the outage and accepted after it. Leaving those out made P8 stricter too.

**Letters on final orders** are now judged. The operator reads each letter's order, and leaves the letter if that is final. One that is still listed 3 s later, with no
node at fault, breaks P13 unless its order is poisoned. Bulk replays during the faults wait while there is one.

The nodes that the check joins follow `up`, which now warms a joiner up for 6 s. They had no warm-up in the runs in which D13 broke.
`elastic` came to take about 300 s, which was the limit at which a trial counts as hung, so that is now 480 s. No fault or move has more time than before.

## Before and after the fix for a starting node

| Both seeds, on one machine | 7b3086d | 1f3519a |
|---|---|---|
| Cores for each seed | 11. Other work shared four of seed 1's | 13, with both seeds side by side |
| Orders; requests; provider calls | 695,884; 2,953,789; 2,665,784 | [Below](#the-runs-of-release-010) |
| Seed 1 | **Failed:** D12, on 3 orders | **Failed:** D11 on 1 answer in `archive`; D13 in `zones` |
| Seed 2 | Passed | **Failed:** D11 on 1 answer in `archive`, 27 in `five-nodes` and 1 in `feed` |

At 7b3086d there were 142 node faults and moves. A shard with a majority kept orders waiting for 1.5 s at most, and all shards were back 4 to 11 s after all nodes
were killed. D11 held in 159,547 comparisons and D13 in 20. D12 broke in 3 of 91,060: in seed 1's rolling restart, three orders went to a node in its first 50 ms, and
again a second later, and were answered `unavailable` both times. The check's shoppers heed neither `/readyz` nor `Retry-After`. The node
[had taken itself for cut off](failover.md#a-starting-node-took-itself-for-cut-off).

After that fix both seeds ran once more, with the check unchanged. D12 held, but it had also held in one of the two runs before, so that is weak evidence. Two rows
that had held now broke. One run of each can't tell whether the fix, the machine's load (about 30 on 32 cores) or chance did that.

- **`five-nodes` and `feed` (D11).** All 28 slow accepts were on shards whose lead the wiped node took just then, 8 to 9 s after it was killed. It had not led them
  before, so they counted as spared. In `five-nodes` it had been up for 2 s. A cold leader is the likely cause, and was not measured.
- **`zones` (D13).** The slowest accept of each of the move's first five seconds took 0.44 to 0.84 s, and none after that over 0.28 s.
- **`archive` (D11).** `archive away` starts under a millisecond after the fault before it ends, and D11 takes every request that was sent during a fault. The two
  requests were sent 6 and 10 ms before that end, and answered 22 and 11 ms after it. Their orders had been accepted 9 and 13 s earlier, and are archived after 4 s. This looks like a
  flaw of the check. It was left as it is, and both count as broken. Each seed fails without them too.

## Twins, restores and expiring holds

Twelve scenarios had passed on a release that could lose a charged order, charge twice and ship unpaid goods. Each of them kept to one process
for each node, one old disk at a time and holds of a week. Four scenarios were added from the reports of those faults, without reading the fixes.

| Scenario, seed 1 at ec5ea85 | What it found |
|---|---|
| `twins` | 551 orders accepted around the fault were lost, and 13 were booked twice. The killed leader never became ready again |
| `replaced` | 599 were lost, and 6 were booked twice. The same leader never became ready again |
| Both, with only the part in which two processes run at once | Neither process stopped, in 4 of 4 tries |
| `restore` | 1,806 orders were captured twice and 1,434 booked twice. 2,000 answers said that a stuck order had no charge or hold when it had |
| `holds` | 4,161 orders were booked on an expired hold and never charged. With healthy providers, holds of 8 s confirmed |

A failing run takes about four minutes, since it waits out the limits for readiness and settling. The run of `replaced` with only its later parts
timed out before it could be judged, so only its probes count.

On unfinished versions of the fixes, `twins`, `replaced` and `holds` passed. `restore` found no second capture or booking, but three new faults. Of the orders that had been cancelled since
the copy, 139 came back with `replays: 1` although nobody had replayed them, and 8 of those were authorized again and charged. And orders whose hold had been voided read `hold_expired`.

**How a restore is judged.** One option was to stop the shoppers between the copy and the restore, so that no order could be lost. That leaves out
the keys that are sent again after their order was forgotten, and the cursors and versions that shoppers still hold. So the load goes on, and the judge
turns every request of the forgotten time into an unanswered one. It drops an order only if neither a client nor a provider had heard of it before
the copy, and no answer shows it afterwards. The usual rules then apply, with three allowances. A forgotten replay may explain a second hold,
and a stuck order that has moved. A key may be sent again if its forgotten call had no effect. And the goods of lost orders stay reserved.
On the release, the rules on lost orders, lists and keys (P2, P7, P17, P18) held in `restore`, which shows that the forgetting itself accuses nobody.

**Two wrong guesses.** The judge first took every void for an executed call. The void of an expired hold finds nothing, so 623 honest answers were flagged.
Such a hold now counts as live until that void, which is stricter than ending it at its expiry, because a replay that skips the void still breaks P3. And a stuck
order that said `hold: none` before the copy was blamed for the hold of a forgotten replay, which a unit test showed.

**`charge: unknown`** is new, and claims nothing. Accepting it everywhere would have let any answer dodge P12 and P15, so it is accepted only after a
restart of all nodes. The limit on look-ups after a node fault (P23) was left as it is, although such a restart now causes more of them.

**Not played.** The check has no scenario for emptied folders beside an archive, keys past their window, the permissions of files, a false
`payment_unavailable` after a node lost its peers, the last try within a budget, the pages, a stepping clock or a provider's unusable answer.

## The runs of release 0.1.0

Each was run once. **No order was lost, charged twice or shown wrongly, and no P row broke.** But none of the three runs passed: both seeds
and the fleet broke rows on time and availability, which are listed below.

| | One machine, seeds 1 and 2 | Separate machines |
|---|---|---|
| Commit | 1f3519a | 7b3086d, which lacks one later fix, for a node that has just started |
| Hardware | 13 cores each of one 32-core AMD EPYC guest, side by side | 24 one-core AMD EPYC guests with 48 shards, and 3 that join. Their traffic goes through tunnels, and their speeds can differ twofold |
| Load | 300 orders/s | 25,000 orders/s for 370 s, with a ramp of 25 s. Two million customers, Zipf 0.6, and `flash`'s provider latencies |
| Faults | 142 node faults and moves | One node each is killed, frozen, cut off, wiped and rolled back, and one loses power, overlapping in different trios. Three join. All lose power. Providers misbehave for 90 s. Payment is down for 31 s |
| Orders; requests; provider calls | 731,065; 3,117,049; 2,801,983 | 7,829,265; 35,478,397; 29,059,030 |
| Longest wait of a shard's orders when it keeps a majority | 1.5 s | 1.6 s after a fault, and 1.95 s in the join |
| Until every shard is back, when all nodes fail | 4 to 11 s | 44 s, with the warm-up |

The numbers below count comparisons. Clocks of separate machines are allowed to differ by 0.1 s.

| | Promise | One machine | Separate machines |
|---|---|---|---|
| P1 | Orders accepted just before a node fault survive and settle | Held in 456,175 | Held in 4,762,815 |
| P2 | Accepted orders are never lost | Held in 1,983,739 | Held in 23,740,309 |
| P3 | Never charged twice | Held in 1,342,136 | Held in 14,404,007 |
| P4 | Never reserved twice | Held in 617,209 | Held in 6,496,960 |
| P5 | Never shipped twice | Held in 567,485 | Held in 6,241,681 |
| P6 | Status only moves forward | Held in 4,472,124 | Held in 44,467,469 |
| P7 | The owner, and nobody else, sees an order at once | Held in 3,677,393 | Held in 40,056,785 |
| P8 | With payment down, orders are accepted up to the limit | Held in 20,698 | Held in 357,651 |
| P9 | Past the limit they are refused, but never a repeated key | Held in 95,478 | Held in 1,845,652 |
| P10 | A waiting order shows its attempt and reason | Held in 40,053 | Held in 672,847 |
| P11 | After the budget it reads stuck, and not before | Held in 107,375 | Held in 2,232,402 |
| P12 | Stuck means uncharged | Held in 33,541 | Held in 40,349 |
| P13 | Replays and cancellations take effect, and only on stuck orders | Held in 96,410 | Held in 393,154 |
| P14 | Every order settles | Held in 1,462,130 | Held in 15,658,530 |
| P15 | Status is honest | Held in 6,531,147 | Held in 71,292,019 |
| P16 | All or nothing | Held in 731,065 | Held in 7,829,265 |
| P17 | One key makes one order | Held in 2,438,851 | Held in 25,650,291 |
| P18 | No phantom orders | Held in 731,065 | Held in 7,829,265 |
| P19 | The right things, in a safe sequence | Held in 4,856,357 | Held in 52,736,621 |
| P20 | No overselling and no false sold-out | Held in 77,431 | Held in 832,665 |
| P21 | Retries back off, and recovery is no stampede | Held in 122 | Held in 29 |
| P22 | A poison order blocks nothing else | Held in 17,206 | Not checked |
| P23 | A node fault stalls accepts only briefly, and repeats few calls | Held in 172 | Held in 13 |
| D1 | After each fault every node becomes ready again | Held in 164 | Held in 8 |
| D2 | One version of an order is one state | Held in 1,437,190 | Held in 17,386,067 |
| D3 | A wait ends at a change or when its time is up | Held in 143,967 | **724 broken** of 1,766,306 |
| D4 | A key that may have executed is never sent again | Held in 2,575,587 | Held in 27,668,446 |
| D5 | Every answer is a documented one, and mistakes are named | Held in 2,643,045 | Held in 30,690,484 |
| D6 | No token, key or secret reaches a node's log | Held in 612 | Not checked |
| D7 | No shard is starved of the limit, and none of the limit is lost | Held in 17,070 | Held in 206,139 |
| D8 | Joins, drains and repairs end with three copies, spread evenly and over zones | Held in 222 | **1 broken** of 2 |
| D9 | A node that may have forgotten waits, and says for whom | Held in 4 | Not checked |
| D10 | A failed node's customers wait for under 2 s | Held in 15,984 | **6 broken** of 8,237 |
| D11 | Other customers notice nothing, also with the directory down | **30 broken** of 177,152 | **77,457 broken** of 3,842,283 |
| D12 | No order fails twice in a planned move or a rolling restart | Held in 93,821 | **88,911 broken** of 1,765,372 |
| D13 | While replicas move, 99% of accepts take under 250 ms | **1 broken** of 20 | **1 broken** of 1 |
| D14 | The feed has every order's events, in order and true | Held in 84,610 | Not checked |
| C1 | The check's own client kept up, so its times can be trusted | Held in 24 | **2 broken** of 6 |

### What those runs broke

- **Limits on time, at the peak.** Even before any fault, the fleet answered 2,000 to 3,000 requests a second `overloaded`, and
  its p99 for accepts was 1 s. The cause was not found. The load is not `flash`: it has long waits and paging, and sends 8% of reads off the map's route. Two recorders
  also ran up to 1.4 s late (C1), which may have added to the times.
  - While three nodes joined, 5% of orders failed twice (D12) and the p99 for accepts was 0.89 s (D13).
  - That join took 111 s (D8). It had passed its 60 s when all nodes lost power. Placement was even at the end.
  - During node faults, 2% of accepts on other shards got no decision or took over 1 s (D11).
  - Six orders that were sent to the cut-off node took over 2 s (D10), and 724 waits ended over 1.5 s late (D3).
- **Failover and repair on a fleet that is too small.** Twelve nodes, overloaded by the same load at commit 7ff655f, took 11 s to replace one leader, and over 60 s to make a node
  ready again. Both were worked on afterwards, but that run was not repeated.
- **Shards that a wiped node takes over (D11).** Twice in seed 2, a node that had started on an empty folder took the lead of shards that its fault had spared.
  28 of their orders then took 1.0 to 1.8 s, against a limit of 1 s. All were accepted.
- **Accepts while a node is replaced (D13).** In seed 1's `zones`, their p99 was 0.33 s while one node was declared gone and another joined. The slowest came in the first
  5 s, as the joiner started on the same cores. The cause was not established.
- **Two more answers count against D11**, one in each seed's `archive`. Each was a repeated key, sent in the last 10 ms of a node fault and answered `unavailable`
  just after the check had taken the archive away. That is [the documented answer](../docs/archive.md) without an archive, so the check seems to blame the wrong fault.

## After the engine, storage, HTTP/2 and JSON were rewritten

All 16 scenarios ran once with seed 1 at e3887b7, on one 32-core AMD EPYC guest, in three batches of five or six side by side. The machine's load was 16 to 19 as each ended.
They made 455,641 orders from 1,915,454 requests, through 81 node faults and moves. **No P row broke, but the run did not pass**, since two rows on time did.
Every row had evidence, and the client kept up in all 16 (C1). Later commits, among them c3bc766 and 10bef5e, which change reconciling, were not run.

| Broken row | Cause |
|---|---|
| D11 in `feed`: 2 of the run's 84,117 accepts took 1.05 and 1.13 s | The check's list of spared shards was stale. Both orders were on shard 15, whose lead node 1 took in the millisecond in which it was frozen, after the check had read the topology. Both were accepted. They still count as broken |
| D3 in `five-nodes`: 1 of the run's 100,073 comparisons, a wait that took 2.1 s although the order had changed | The pipeline. Node 1 met its flipped bits 5 s after the check had closed that fault, halted and was started again. As it began to rebuild 18 replicas, 285 other requests through it took 1 to 2.6 s, while those through other nodes took at most 0.27 s. Why it was so slow was not measured |

A shard that kept its majority let orders wait for at most 1.4 s (D10). The accept p99 of ten moves was 0.08 to 0.19 s (D13), and D12 held in 48,787 comparisons.

**An earlier run failed more widely.** At 7c4e55d, with seed 1, `crashes`, `outage`, `poison`, `holds` and `restore` ran side by side, confined to 8 cores, with the machine's load near 40.
The check's own client ran late in all five (C1). D3 broke in all five, D11 in `crashes` (714), and P21 in `outage`, where the drain used 1,054 of 1,200 calls a second.
Every other judged row held over 194,960 orders.

**Promises that these runs don't judge.** No row covers the bounds on keys and inbox marks (P24), the sale (P25), scaling (P26) or the design (P27). One machine has no loss of power,
and nothing shows that stuck orders alone keep no new order out (part of P8). The limit of 250 ms is judged in moves but not in a rolling restart, although the guarantees promise both.
The run on [24 machines](#the-runs-of-release-010) has not been repeated since 0.1.0.

## After the last changes to reconciling

All 16 scenarios ran once more at c3bc766, with seed 1 and in the same three batches: 436,546 orders and 81 node faults and moves. The check's client kept up. Every row held
but D11, which broke 23 times in `crashes`, out of 80,429 accepts in all scenarios. The ten that the check lists took 1.02 to 1.26 s, against a limit of 1 s. Five of them came
as a node that had been emptied took five shards back within half a second, with no rehearsal behind it. The other five came after a SIGKILL, and were not traced. The longest
wait on a shard with a majority was 1.4 s, and the accept p99 in moves was 30 to 80 ms.

## After the fix for an emptied node's leads

At f561157, D11 broke in two scenarios. In `crashes` 16 accepts missed its limit, because a replica that was catching up counted as free to lead, so an emptied node
took all its groups back at once (fixed in 7add50b). In `archive` it broke once, by the judge's fault: it blamed a node's fault for an archive that went away just
afterwards. That rule was replaced in 9ec8087. At 9ec8087 all 16 scenarios passed, five on one 32-core machine and eleven on separate eight-core guests.

## All scenarios on a quiet machine

All 16 scenarios ran once at d6d5e31, with seed 1, on one 32-core AMD EPYC guest that was kept quiet, in three batches of five or six side by side. They made 428,902 orders from
1,806,480 requests, through 81 node faults and moves. **Every row had evidence and held**, and the client kept up in all 16 (C1). But the record shows a miss of one promise that no row judges.

| Row | Result |
|---|---|
| D10 and P23, where a shard keeps its majority | The longest wait was 1.31 s, with a node cut off inward. The longest stall was 1.90 s, after a start on an old copy |
| D11 | Held in 75,116 comparisons. The slowest took 0.27 s. All got a decision, so the allowance that 9ec8087 added was not used |
| D3 and D12 | Held in 97,815 and 41,814 comparisons |
| D13 | The accept p99 of ten moves was 20 to 60 ms |
| Waits without a majority, which have no limit | 3.9 to 9.0 s after all nodes were killed, and 5.0 and 5.7 s after a restore. Up to 12.9 s in the other such faults, and 16.4 s while two of the directory's nodes were kept down |

**A rolling restart missed its 250 ms.** The guarantees promise that 99% of accepts take under 250 ms in a move or a rolling restart, and D13 judges only moves. Computed
afterwards from the record of `elastic`, the p99 of its one rolling restart was 1.13 s. Of 5,569 accepts, 615 took 250 ms or more, and the slowest 1.53 s.

- 547 of them were sent to a restarted node within about 2 s of its port opening. The node held them for about a second and then accepted them. Node 0, for example,
  started to listen 1.4 s before it led a shard. The check's shoppers don't heed `/readyz`, so a load balancer that does would probably avoid most of these.
- The other 68 took up to 0.80 s, and nearly all went through the other nodes. They came as a restarted node took its shards back and the next one was stopped. Without the 547,
  the p99 is still 0.35 s. Why those hand-overs were slow was not measured. The check's nodes run without the optimizing compiler, which may add to it.

**Promises that this run doesn't judge.** No row covers the bounds on keys and inbox marks (P24), the sale (P25), scaling (P26), the design (P27) or the time of accepts in a rolling restart.
One machine has no loss of power, and nothing shows that stuck orders alone keep no new order out (part of P8). The refusals for a full disk and for a client's memory are not tested.
The run on [24 machines](#the-runs-of-release-010) has not been repeated since 0.1.0.

## After the last change to restored orders

35298ac changed how a restored order that is stuck at payment is told from a cancelled one. All 16 scenarios then ran once at that commit, with seed 1, on the same machine and in the same
batches. They made 419,893 orders, through 81 node faults and moves. **Every row had evidence and held**, and the client kept up in all 16 (C1).

| Row | Result |
|---|---|
| D10 and P23, where a shard keeps its majority | The longest wait was 1.35 s, with a node cut off inward. The longest stall was 1.98 s, after a start on an empty folder |
| D11 | Held in 72,451 comparisons. All got a decision, and the slowest took 0.48 s, while a node of `five-nodes` was frozen |
| D13 | The accept p99 of ten moves was 20 to 60 ms |
| Waits without a majority, which have no limit | 4.1 to 9.3 s after all nodes were killed, and 4.0 and 4.4 s after a restore. Up to 12.4 s in the other such faults, and 16.2 s with the directory down |

**The rolling restart missed its 250 ms again**, which no row judges. Computed from the record of `elastic`, its p99 was 1.17 s. Of 5,172 accepts, 601 took 250 ms or more, and the slowest 1.85 s.
Without the orders that were sent to a restarted node in about its first 2 s, 70 slow ones remain, and the p99 is 0.46 s. The other promises that the run before left unjudged are unjudged here too.

## The runs of release 0.3.0

All on one machine with 32 cores. No run lost an order or charged one twice.

| Commit | Load | Scenarios | What broke |
|---|---|---|---|
| Just before b2bd2cb | Overloaded | All 16 | 1,618 look-ups in `partitions` and 744 in `elastic`, against 600. An accept p99 of 1.94 s in the rolling restart. Five slow accepts on spared shards in `lending`. One wait that ended 1.8 s late in `crashes` |
| b2bd2cb | About 10 | Those four | 1,868 look-ups in `partitions`, 2.13 s in the rolling restart, and twelve slow accepts in `lending`. So load was not the cause: see [the second cold start](bugs/bug-second-cold-start.md) and [the read that waited](bugs/bug-read-waits-for-a-provider-that-is-down.md) |
| Between those and the next | About 60 to 90 | Single ones, by those who fixed them | D13 in `elastic`, at 896, 535 and 272 ms, the last in a join. D9 twice in `partitions`, D10 in `providers` and D11 in `archive`. None was traced |
| 9e041b51 | 13 to 25 | All 16, seed 1 | Nothing |

The look-ups have little margin: 500 and 571 in two runs of `partitions`.

### A run beside CI

At 8418f306 seed 1 broke P15 in `partitions`, D5 in `outage` at a stall of 1.2 s, and D5 and D13 in `five-nodes`. Its record was lost. P15 was [the check's mistake](bugs/bug-check-forgets-a-restart-of-two.md).
For the rest, that commit and b2bd2cb ran side by side, once for each row. b2bd2cb has neither the commit's third sync nor the wait at a cold start. The machine's load was about 35 to 65.

| Conditions | b2bd2cb | 8418f306 |
|---|---|---|
| `outage` | Held. Accepts' p50, p99 and longest: 21, 66 and 230 ms | Held. 22, 94 and 270 ms |
| `five-nodes` | Held. D13's p99 was 40 ms | Held. 30 ms |
| `outage`, each sync 30 ms slower | Broke P21, by a slow drain. 347, 609 and 1,066 ms | The same. 381, 682 and 1,082 ms |
| `five-nodes`, each sync 30 ms slower | Broke D13 at 370 ms, D8 and D10 | Broke D13 at 360 ms, D8, D10 and D11 |
| `outage`, one node frozen for 1.2 s, of which the judge is not told | Held | Held |
| The same with two nodes | Broke D5, 243 times | Broke D5, 276 times |

So a slow disk breaks D13, and a stall of two nodes breaks D5, with or without those commits. The third sync added about a tenth to an accept on the slow disk.
What stalled in the lost run is unknown, and D5 in `five-nodes` did not come back.

## Runs during the work on faults at the peak

| Scenario | Cores | Result |
|---|---|---|
| `split`, `zones` | 7, quiet | All held, once each. Their earlier D11 did not come back, and so is still untraced |
| `twins` | 2, shared with builds and tests | Broke D8 and C1 |
| `crashes` | The same | Broke D8, D11 and C1 |
| `partitions` | The same | Broke D3, D8, D11 and C1 |
| `zones` | The same | Broke D3, D8, D11, D13 and C1 |
| `restore` | The same | Ran out of its 480 s in the final audit, and was not judged |

C1 says that the check's own client was late, and D3, D11 and D13 were limits on time. Each D8 was an uneven count of leaders, as when starved nodes [hand groups on](leaving-a-sick-node.md). No answer was wrong.

## The runs of release 0.4.0

All had seed 1, on a virtual machine whose host at times stole up to half of the cores' time. Idle and stolen time were logged each second, so that a missed limit could be laid beside them.
The first pass, at edaf9b77, ran two scenarios at a time on seven cores. Eleven of the 20 held. No order was lost, no effect was repeated, and no answer was wrong.

### Faults of the pipeline

| Scenario | What broke | Cause |
|---|---|---|
| `split` | D10: a shard kept orders waiting for 2.13 s after its leader died | It had a new leader in 60 ms. But a fence was still unanswered from an earlier cold start, and every new leader began the wait for it again. c56064f7 mended that |
| `resharding` | D13: accepts had a p99 of 251 ms during four splits | A split held its shard for 100 to 550 ms, the longest when the new shard elected twice |

The first looked like one more failure of busy cores, which were only 12% idle. What gave it away was that only one shard was slow, and that most of its accepts took almost exactly 2 s.

### Faults of the check

Shoppers had learned to cancel, ask for refunds and place free orders, and half of the scenarios had not run since. No limit was changed.

| Scenario | What broke | The check's mistake |
|---|---|---|
| Nearly all | 90 s too long | It waited for as many bookings as captures, and a free order has no capture |
| `restore`, `rollback` | A minute too long for each restore | It took a refund's 202 for no decision. One order's keys were sent 1,718 times, and most not at all |
| `outage`, `lending` | P10, P11, P21 | It wanted sold-out orders to read `stuck`, and counted the warehouse's calls as a stampede of payment |
| `lending` | D7: 5,998 orders at a limit of 6,000 | Two orders had gone on without a `check` that took over a second, and it counted them as rejected |
| `poison` | P22 | It took a cancelled order for one that was held up |
| `resharding` | D8 | It called the cluster idle while a thawed node took its shards back one by one. The last came 0.6 s later |
| `backup`, which was new | Seven rows | It timed a split that a restore then forgot, held a recovery to the limit on look-ups, and lost track of an order that was erased after a restore |

### Faults of the machine

Two clusters of five or six nodes left the seven cores 0 to 6% idle at the moments in question. The same build then ran each scenario alone.

| Scenario | Beside another | Alone |
|---|---|---|
| `elastic` | D13 at 1.72 s in a join, and D8 after starved nodes had handed shards on | Held, at 0.02 s |
| `zones` | D11 for 38 accepts, and D8 as in `resharding` | Held |
| `five-nodes` | D11 for 184 accepts, while a node warmed up | Held |

### The closing pass

At 570f06df, on 14 cores, 17 of the 20 scenarios held and `chaos` passed. In `backup` and `rollback` a sound simulator took over 2 s for a note, and the check called the documented 503 unexplained. Mended, it passes both records.
In `lending` one order got a 503 as a node took its shard back, 4.3 s after the fault's end. The limit is 3 s, and it stays.

Twelve scenarios then ran on 3bc38fba, where refused refunds and shipments raise the same 1,024 rows of the fence as refused orders. Eight broke D5 or D11, and one of those D12: a few healthy orders in each got an instant 503, nearly all within
0.4 s of another request's 409 in their shard. `outage` also missed P21 once. Its drain used 1,126 of 1,200 calls a second where 1,140 are wanted, because of a dip of about a second whose cause was not found.
