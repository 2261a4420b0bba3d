# Healthy requests got 503 after another key's refusal, and in splits

**Found by** the outside check, as seven 503s in three scenarios (K34).

**Causes.** There were two.

- A node lent no token if the key's row might have been raised since the request arrived. Keys share rows, and a new leader counts every row as just raised. So each split or take-back turned away requests in flight, for good, once a shard had refused enough.
- A replay or dismissal was never sent on to a new leader, even if its key made that harmless.

**Fix.** A shard [lists the refused keys themselves](../refusals-that-stand.md), and a replay or dismissal with a key is sent on.

**On real processes.** `experiments/finds/refusals/healthy_requests.py` (at commit 185d7e7a) sends orders, refunds, shipments and replays without tokens to three nodes. These are the 503s of one run of each:

| Phase | 0.4.0 | With the list | With both fixes |
|---|---|---|---|
| Calm | 9 of 3,943 | 0 of 6,170 | 0 of 6,795 |
| Three shards become 24 | 105 of 7,438 | 5 of 8,318 | 0 of 8,453 |
| A node stops and takes its shards back, three times | 68 of 20,787 | 2 of 22,959 | 0 of 25,108 |

**Tests.** In `LateRequestTest`: `refundsAreAcceptedJustAfterThoseOfOtherKeysWereRefused`, `refusalsOutlastASplitAndNoOrderInFlightFailsForThem` and `noReplayWithAKeyFailsInASplit`.

**Without a key.** An erasure, or a replay or dismissal without a key, still got 503 if its leader changed while it was in flight, since the old leader may have served it. That hit 4 of 5,000 of each in a simulated split.

- The node now gives a replay or dismissal a random key of its own. It costs what a caller's key costs: two rows, and a record of any refusal.
- An erasure's first step both checked and erased, so a second copy could meet a newer order and deny what the first had done. From cluster version 5 a step that checks erases nothing, and every step can be sent again. That costs one more round trip to the leader.

The tests are `noReplayWithoutAKeyFailsInASplit`, `everyDismissalWithoutAKeyGetsADecisionInASplit` and `noErasureFailsInASplit`. `experiments/finds/refusals/without_a_key.py` (at commit 185d7e7a) sends all three to real processes.

**The late 503 (K52)** came in the outside check's `lending` scenario, which refuses many orders, as a node took its shard back. That fits the first cause, though its record was not examined again. One run of that scenario with the fix held every limit.
