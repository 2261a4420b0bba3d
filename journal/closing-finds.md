# Every earlier find, played again

A model tester played all 171 cases of the earlier finds on real processes, against bf8f0def.

| Outcome | Cases |
|---|---|
| Passed at once | 153 |
| Did not pass, and a copy with the same verdict or a stricter one passed | 12 |
| Show a [known issue](../README.md#known-issues) | 4 |
| No verdict, and the cause is not confirmed | 2 |

Each case ran once, and so did each copy. K76 ran five times, partly at once, and passed each time. No control ran.
Two to eight cases shared three to nine cores, which were often over 90% busy. A pass is the script's own verdict, and most were not checked for whether their trigger still acts.

The copies were in `experiments/finds/` (at commit 185d7e7a). Where a row names none, it is the original with `closing/adapted.patch`.

## Known issues

| Case | Evidence |
|---|---|
| K37, `known.py` | With two of three nodes up, an order got 503 |
| 45, `restart_while_peer_down` | The same bug. Six of six orders, a read and `/healthz` got 503 |
| 35, `archive_file_lost` | K13. 11 of 30 orders got 503, and no failure was counted in the 10 s before the reads |
| 15, `key_after_window` | No verdict, since it waits for a second charge. The copy waits for either ending, and shows the bug: the key gets a second order, and other content under an old key gets 202. Both were cancelled as `duplicate`, and payment made only the first two charges |

## No verdict

These two have no adapted copy, so their bugs are not shown to be gone. The causes are guesses from reading the scripts.

| Case | How it ended | Likely cause |
|---|---|---|
| 35, `bucket_list_never_answers` | An order was not archived in 90 s | Its fake bucket answers every list as empty |
| 38, `new_secret_with_tls` | The founders did not pass `/healthz` in 90 s | It changes the secret without `old-cluster-secret`, as K73 to K75 do |

## Passed as a copy

| Case | The original | Cause | The copy |
|---|---|---|---|
| K73 and K74, two cases each | No verdict: the nodes were never ready | The manual's steps changed, and now need `old-cluster-secret` | All four in `secret/` pass. `closing/former_secret_comes_late.py` takes the old steps: every node asks for the former secret, and with it the archive reads and settings change |
| K75 | Shows its bug: 503 through two starts | The same. Each 503 names the option | The one in `secret/` passes |
| K112, `restore_drops_new_token` | No verdict: the charge never read `failed` | An order whose hold expires before its capture is now replayed once by itself | `changes-and-keys/new_token_through_a_restore.py` fails that replay too. The new card was charged |
| 10, `client_refused_then_charged` | No verdict: it saw no room | Its probe repeats one refused key, which now gets 409 once there is room | It probes with new keys. The client said `Refused`, and no order was made |
| K109, `erasure_deletes_last_durable_copy`, and K119 | No verdict: "the library has missed a change" | The rig does not see `unlinkat` | Both pass with `erasure/power-rig-unlinkat.patch` |
| K127 | No verdict: no base from before that time | The rig picks a time 3 s after its first orders. In the copies, the first bases took 4.2 to 5.8 s | It waits for the bases. Five orders got 503, none was archived, and all then read right |
| K128 | The same | The same, with 5 s | It waits for the bases. That passed but proved nothing, since a restore now keeps the archive's setting. With `--detached` it reaches its state: the version rose, and the old ETag got 200 |
| K86, `restore_fails_on_a_slow_link` | No verdict: the backup took over 120 s to catch up | Probably the rig, whose cores were 90 to 100% busy | It only adds a log of progress, so this is a second run, on quieter cores. The backup of 464 MB took about 90 s, and the restore at 50 Mbit/s passed in 81 s. A run against 0.4.0 uploaded no faster, and was stopped before its verdict |

## Passed at once

Of the bugs of 0.2.0: 1 (3 of 3), 2, 3, 4, 5 (6 of 6), 6, 7, 8, 9 (2 of 2), 10 (1 of 2), 11 (2 of 2), 13 (3 of 3), 14, 16 (2 of 2), 18, 19, 20 (2 of 2), 21, 22 (3 of 3), 23, 24, 25, 26 (3 of 3), 27 (2 of 2), 30, 31, 32 (4 of 4), 33 (2 of 2), 34 (2 of 2), 35 (3 of 5), 36 (2 of 2), 37 (4 of 4), 38 (3 of 4), 39 (4 of 4), 40 (2 of 2), 41, 43.

Of the later ones: K7, K8, K9, K27, K57, K58 (2 of 2), K59, K60, K61 (2 of 2), K62, K63, K64, K65, K66, K67, K68, K70, K71, K72 (3 of 3), K76, K77, K78, K79 (2 of 2), K80, K81, K82, K83, K84, K85, K86 (1 of 2), K87, K88, K89 (2 of 2), K90 (2 of 2), K91, K92, K93, K94, K95, K96, K97, K98, K99, K101, K103, K104, K105, K106, K108, K109 (2 of 3), K110 (2 of 2), K111, K112 (1 of 2), K113 (2 of 2), K114, K115 (2 of 2), K116, K117 (2 of 2), K118, K120, K121, K122, K123 (2 of 2), K124 (2 of 2), K125, K126, K129.

## The last fixes, attacked

A model tester who wrote none of them read the riskiest changes before 0.6.0, and tried them on real processes. The scripts used `tests/upgrade/shop.py`, and were not kept. No control ran without the changes.

| Change | What was tried | Outcome |
|---|---|---|
| Recovery's rulings, cards and claims (c068c71a, 68a7a1c8, 00f67b6f, d60bc0b4) | 20 checkouts with declines, challenges, lost replies and new cards on both sides of the backup's time, and 4 lost orders with claims. Two restores, each with a replay | One wrong answer, below. Each claim counted exactly if its order stood |
| Ruling out customers (92538294) | 196 orders, many of customers who share three or four bytes of their keys. They were archived by a real 0.5.0, in a roll, after one node went back, and at version 6. Then a split, erasures, a wiped node, and a restore to before the split. After each step, every list through every node, and every key again | No list was wrong, and no key made a second order |
| Sweeps by the prefix index (cb4b3cb9, 37a2b8e2) | Two runs of about 12,000 orders and 9,000 lists on one shard, with `archive-after=6s`, a killed node, and a customer with about 1,500 orders | Every list and the export were exact |
| Lending sealed files (17ad8f10) | Each file's only sound copy was on a replica whose other rows were damaged, first on one such replica and then spread over two | 503 or the true answer, and then all 300 orders read right |
| No fork with a learner (cc42637c) | A node was killed in each of three splits, and then all restarted. In another run a node was paused while a split waited for payment, and two others restarted | Every split ended, and no order was lost. The three shards of the paused node waited for it |

**The wrong answer.** A card was named by its token's `String.hashCode`, which is the same for `tok_challengeAa` and `tok_challengeBB`. A replay after a restore therefore authorized the card that had been replaced. By the same hash, an idempotency key took a second card for a repeat.
Both now use 32 bits of SHA-256, so tokens that look alike collide no more often than any others. That is still one pair in four billion. `CheckoutTest` has both cases.

**One new key was refused.** After the restore, a fresh UUIDv7 got 422 `key_expired`. The likely cause is [the rule](../docs/api.md#idempotency-keys) for orders that 0.5.0 archived without their keys, which a `key-window` of 2 s brings within reach of new keys. That was read from the code, and not confirmed.
