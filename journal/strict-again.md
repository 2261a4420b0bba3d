# Making the checks strict again

A model that wrote none of the checkers went through every excuse that they had gained, in 0.4.0 and since. An excuse was removed if it hid a broken promise, and narrowed to its bug if that is a known issue.
Each tightened check has a doctored record or a planted bug that fails it, unless its row says otherwise. None found a bug of the pipeline in 300 seeds from 12000000.

## Weakened since 0.4.0

| Check | Verdict | What fails it |
|---|---|---|
| Outside: a replay that nobody asked for | **Narrowed.** The capture's own hold must have expired, and not have been voided before. No replay explains a reservation after the booking | `test_holds.py` |
| Outside, and `FeedIT`: the ids of `order.stuck` | **Exact again.** All three numbers are worked out from the order's earlier events | `test_feed.py`. Nothing was planted in `FeedIT` |
| `verify` with an archive | **Narrowed.** An order also dates the backup if it read as open after the restore, or an undo of it was still owed. For the rest, see below | `RestoresTest.aLaterOrderThatHasItsBasket` |
| `ApiRules`: `duplicate` | **Narrowed.** A provider must have blocked the order for another, which may not have another key | `RestoresTest.notes` |
| `SilentWitnessTest`: lists | It stands for K5. The case of the backup's store had lost its test, and has an expected failure now | |
| No judge saw a needless `stale_token` | **Judged now**, in every seed and in the outside check's D5. A try without a token may get it only if another try of its key was refused or undecided, or a leader changed meanwhile, since a node then asks again | `JudgeTest`, `test_judge.py` |
| `verify`'s P29: a refund without its note may vanish in a restore | It hides nothing. Only a refund that got 202 is promised to last, and that answer is judged by itself, as is a payment | Two new cases of `RestoresTest.lostRefunds` |
| The outside check's D19, which is its P29 | **Tightened.** A refund that only a read had shown could vanish in a restore | `test_restores.py` |
| Look-ups after a change of regions | **Narrowed.** Any look-up of an older order passed. It must now follow the change, and lead to a call | `JudgeTest` |
| `withLookUpWhileOpen` | **Removed.** The judge names only the first needless look-up, so one accepted complaint hid all others. Its two scripts now name the orders and the time | The planted look-up that closes no key |
| `RegionChangeTest` waited 10 s | **Now 0.1 s.** The backlog counts no refund, so the old wait for rest had waited for nothing | |

Callers that send tokens share 1,024 rows, so another key's refusal may cost them one more request. Nothing else is promised to them, and they are not judged.

`verify` can't tell a finished order that the backup had open from one that the archive gave back, since their ledgers are the same. Their age doesn't help: a filling disk archives after 10 s, and a restore takes longer.
Nor does their order, since a sweep goes by customers. `verify` now prints that limit. The simulation and the outside check know when each copy was made, and judge those moments exactly.

## Weakened up to 0.4.0

| Check | Verdict |
|---|---|
| The seven things that the simulation allows across a restore | Kept. A lost order and a lost basket are what a backup's lag costs, and are allowed only outside the copy. A key's second order must have had no effect and be given to nobody. The last four need a twin (K14) or an unannounced rollback (K5) |
| A key's free and priced orders each have a first effect | Kept for K14, and for K5, which can do the same. It needs such a fork, and exactly one effect with its undo |
| A stock check without metadata after an erasure | It hides nothing. Since K27 was fixed, that is what must be sent |
| Edges that entered Guarantees in place of fixes | No judge excuses the restored adapter (K2), an archive's clone (K13) or old keys. They are known issues, and [open bugs](open-bugs.md) names their tests. The twin's baskets are the row above, and Stripe's hour has left Guarantees. A shipment's 202 needs its note at a provider, or a restore would lose it |
| Expected failures that asked for less | Compared with 912a4ac4, those of K7, K13 and K42 have their first scripts and assertions back. K8's is back word for word, and passes |
| Planted bugs stand for K1 and K2 | Read, and sound: nodes that skip their new fence are what a resumed snapshot gives. `StripeAdapterIT` now restores a real database. No test resumes a real snapshot. cec2cc5c only gives changes their own rows of the fence |
| Outside: a 503 whose own note took 2 s | Kept, as the manual gives that answer. It was wrong at one end, as the runs below show |
| Outside: P23 in a recovery | Kept. The promise is about a failed node, and a recovery looks every open order up by design |
| Outside: sold-out and cancelled orders in P8, P10, P11, P21 and P22 | Kept. Those promises are about orders that wait and the provider that is down, and P15 holds each ending to the ledger |
| Outside: an order without a basket is cancelled unasked | Kept. It must be newer than the copy, and can't be shipped |
| Outside: any 503 while the archive is away | **Narrowed** to orders whose fate was decided before it went. D5 had even excused new keys. `test_judge.py` fails it |
| Outside: 480 s until a scenario counts as hung | Kept. No promise reads it |
| Outside: joiners warm up for 6 s | Kept. A node's default is 40 s, so the check is harder than the product |
| `load`'s retry counts omit two detours | Kept. They are figures and no verdict, and D12 counts every try with its own client |
| The simulated consumer didn't compare a repeat's data | **It does now**, but for the time, version, trace and a lost basket. Nothing was planted for it |
| `Layout` read the wanted shards from the map | **A granted split must now happen**, unless a restore went back to before the answer. `JudgeTest` holds one up |
| No planted bug for the comparison of dead letters | `JudgeTest.aPowerCutMayLoseNoDeadLetter` has one |
| Key expiry in a steady sale | A generation goes in one range deletion, whatever its size, so it can't fall behind. That was read, and not measured |
| `verify` without recorded faults, and the feed, speed and growth | Kept. It can't know that no node failed, and it prints what it did not judge. The outside check and `GrowthTest` judge those |
| `check-provider` misses a closed key's standing hold | It can't be seen through an adapter that denies it. The manual tells adapters' authors to test that |
| What no seed or scenario plays | These are gaps and no excuses, and both suites' READMEs list them |
| Tests that skip | `.ci/install` fails without PostgreSQL. Without SeaweedFS, `.ci/run` skipped the tests of buckets and passed. **It now fails** |

## The outside check's failures

The scenarios ran one at a time on three cores, partly beside builds. `backup` broke five rows.

| Rows | Cause |
|---|---|
| P7 and P18, for seven orders | The checker. Each was sold out just as all nodes died, so its 202 was lost and its only call was a stock check, which names no card. It is now traced by its customer, total and goods |
| D5 | The checker. A note took 2.3 s, and its answer left 10 ms before the 503 arrived. The note must now be unanswered when the request's 2 s end, and not when the client hears of that |
| C1, and D10 at 2.05 s | Tests ran on the same cores, and the client was 1.1 s late, so its times can't be trusted |

`holds`, `feed`, `restore`, `archive`, `rollback` and `outage` held. Two failures at 5fc18540 are not settled, and need a run on idle cores.

- `resharding` broke D13 with a p99 of 0.57 s. Each splitting shard kept its orders for up to 0.8 s, with Kafka on the same three cores.
- `crashes` broke D8, with leaders spread 10, 5 and 10. Forty seconds after its rows were damaged, a node was still taking its shards back, and paused for 10 s between two of them.

A model tester read that run's logs. The 10 s are the check's own patience: it then stopped the load, and the node took its next shard within half a second, and the last within two. All its snapshots had been installed 9 s before the pause began.
A node takes no shard back while its loop would be over 60% busy, or while it is slower than the leader. With three nodes, both providers and 340 orders a second on three cores, one of those is the likely cause. The logs don't say which. Accepts kept a median of about 20 ms throughout.
