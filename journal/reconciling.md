# Reconciling after a cold start

## The problem

With payment refusing, 300 orders were placed and the stopped nodes' folders copied. The orders settled, the copies were put back, and 273 were
captured twice and 269 booked twice. The outside check's `restore` scenario later made it 1,806 and 1,434. A task that is not in doubt is
simply sent, and the provider, which has forgotten the key, runs it again. Nothing on a disk can show that it is old, so the only sign is that no
replica has stayed up.

## Knowing that nobody stayed up

A process can vouch for its group if it caught up with a peer that could, or if it has applied a write of a leader elected since it started. A leader that
can't vouch raises the store's incarnation in its first entry. The empty entry that begins a term and a change of members don't count as writes, since
either can commit before the store's first entry does. Raising one number marks two million orders in one write, and every later leader sees it.

## Who looks up: four designs, on paper

| Design | Why not |
|---|---|
| Intake sweeps all unfinished orders and tells the steps | It has no index of them, so it would scan millions of finished ones first. With services apart, each step also needs a protocol to hold its calls until told |
| Payment sweeps its rows, and the warehouse steps wait for its word | Three new events and a waiting phase in each step. A group that restarts alone needs a round number to tell a fresh word from a stale one |
| One reconciler rewrites every step's row from the ledgers | It races with ordinary events that are still in an outbox, which could start a step a second time |
| **Each call looks up before it is made, and adopts what it finds** | Chosen |

The last one replays the lost time through the ordinary events, in their ordinary order, with look-ups in place of calls. It needs no sweep of tasks, and the
gate paces it for nothing. Intake's own look-ups are not stored: the need for them follows from a row's incarnation, so a lost one is simply asked again.

A payment call asks only payment. If that has no authorization, the warehouse can't have been called, and if it has one, the next step asks both. So the usual
large case, a backlog behind payment, costs one look-up an order and doesn't depend on the warehouse being up.

The look-up doesn't say which call an undo was of, and we did not add that to the providers' API. An order never has two holds at once, so `voided` undid the
latest `authorized` before it. `nothing` must not be read that way, because a repeated void of an old key can follow a new hold.

## What we got wrong

- **Replaying a stuck order to let the steps find out that it had been cancelled.** The outside check caught 12 orders that were authorized again, and at least 8 charged:
  payment goes first, and it doesn't ask the warehouse. Intake now cancels such an order itself.
- **Calling a voided hold `hold_expired`.** It may have been a cancellation, and the reason invited a replay. It is now `processing_error`, with the cause in the dead letter.
- **Trusting too much and too little.** A second reader found that a look-up without `operation` would have rejected every authorized order as declined, that an order cancelled at stock kept
  its outage's dead letter and would have shipped with the next bulk replay, and that a booking since the copy went unnoticed until it was captured.
- **A margin of half the hold's life.** 3 of 1,500 seeds parked orders on a 90-minute hold, because a node's clock was an hour ahead. A tenth does as well for short
  holds, where the floor of 3 s decides anyway.
- **Watching a call from when it is sent,** to keep a node that has lost its peers from blaming the provider. It was right, but it moved every silence by a commit's time, and one
  of the gate's model tests failed. Three changes to the probes' schedule each broke another limit (cost, flapping, a large fleet's overshoot). A call is now watched from its permit
  as before, is not judged until it has been sent, and gets a new watch if its commit took longer than the gate's patience. The first version failed that test class on 7 of 24
  seeds, so its limits are close to the gate's ordinary spread.

## Renewing a hold

Payment keeps its request until the capture, so that it can authorize again. Intake runs the renewal as the first half of a replay, and keeps the second half in the order's
row. Having the parked step ask for the hold would have needed a waiting phase in two services, and would have missed a booking whose news is parked in intake.
A booking that is heard of after the expiry is parked in doubt, so that the replay adopts it on the new hold.

## The last try

A retry that was due at the budget's end was parked by the sweep before it got its turn. Always giving it a turn does not work: with half of 1,000 orders a second failing, the
retries' share is 100 a second and 500 a second arrive. So a task is parked untried only if a call that left after its budget ended has failed while the operation is down, or
as the last of 16 failed retries in a row.

The outside check then found three orders still pending 3.2 s after their budget, against its limit of 3: a provider's operations take turns at probing, so the forward one was
probed only every 2.8 s. It is now probed once a second while a spent task waits.

## A frozen node's own timeouts

With the gate fixed, 14 reads on a real cluster still said `payment_unavailable` after two nodes thawed. Their calls had timed out during the freeze. A call that fails after its
node has stood still for a second now goes back to its queue, and counts against nobody. The next run, with two freezes, had none.

## More cases, from 10,000 seeds

- **Seed 3747 restored one copy twice.** The order was cancelled before it had any effect, the first restore forgot that, and it was then shipped and charged. After the second
  restore the old `unbook` in the ledger made it cancelled again, although its card had been charged. A capture now outweighs every undo.
- **In seed 1203 a capture was refused after the copy**, because the hold had expired. The restored order was stuck, and an operator cancelled it, so it read `uncharged` although a
  capture had been sent. Nobody was charged. Any verdict on a capture now shows that the order was confirmed, and only a replay can end it.
- **In seed 8343 intake was failing on the news of a booking when the copy was made.** The order then got stuck, and was cancelled and unbooked. After the restore the news was tried
  again, and confirmed it. See the next section.
- **Seed 7222 was stuck at payment in the copy**, and had been authorized since, on a hold that then expired. Only a live hold counted as proof of a forgotten replay, because a void
  of an expired hold says `nothing` and so leaves it in the ledger. The operator's replay adopted the dead hold and was stuck again. A hold with no void after it now counts too.
  If it was voided as well, intake can't tell it from one that the copy knew, and the order needed a second replay. I left that, since no seed had shown it. [Longer sweeps did](#what-60000-seeds-added).
- Seeds 8679 and 8951 were [the simulation's own faults](changed-tests.md#two-faults-of-the-simulation).

## News that is older than the restore

A confirmation can't be taken back, and the news of a booking in a backup may have been overtaken by a cancellation.

| Design | What became of it |
|---|---|
| Park such news if intake was already failing on it | Built first. It missed news that was still in shipping's outbox, and it can't be widened to that, since a plain power cut would then leave healthy orders stuck |
| Look up every order that is behind before confirming it | Two more look-ups for each of two million orders, whose booking a step has just looked up itself |
| Send the news back for shipping to look up again | A new event and phase, and it covers only bookings |
| **Mark what was stored before a cold start, and let it put its order behind again** | Chosen. Old news of a booking is deferred until the look-up, and there is only as much of it as the outboxes held |

A reader may have had the order looked up before the old news arrives, and an old `HoldRenewed` would then overwrite what the look-up found. That is why any old event puts
the order behind again. The same check now parks a booking that intake hears of after the hold's end, which used to be confirmed with a capture that had to fail.
A second reader found that this check trusted intake's own note of the expiry, which is missing if the booking overtakes payment's news, so the booking now carries it. The deferral also
had no end, and a 401 or 404 did not count as unusable.

## A look-up that never has a usable answer

A capture has no budget, and nor has a call after a cold start, so a look-up that always got 400 was tried for ever with no dead letter. The first fix parked a call at
any such answer once it had been failing for the retry budget. That failed 389 of 10,000 seeds: one garbled answer at the end of an outage was enough, and an
operator would have had to replay captures that were about to succeed. Now the answers must still be unusable five minutes after the first.

Its test found a second fault. The sweep of dead letters ran once after a cold start, so an order that was parked later, and whose look-up then failed, stayed
unchecked until somebody read it. Such a letter now starts the sweep again.

## What 60,000 seeds added

Ten thousand seeds passed, and I took the rules to be sound. The first 60,000 of a longer sweep had 18 failures, or one in 3,300. I read seven of their stories, and the fixes for those cured ten more.

| Seeds | What happened | Fix |
|---|---|---|
| 63356, 82128, 68941 | A booking was in doubt when its order got stuck. The replay began by voiding a hold that was good but near its end, and the booking executed in the moment before the new one. That breaks P19 | A live hold stays while a warehouse call is in doubt, and a key in doubt is closed before its call can expire |
| 36208, 9013 | After a restore, a replay at payment adopted a hold that had been voided since the copy, and stock parked the order again | A replay that has made no hold renews it when a step finds it gone |
| 61381 | Stock's news overtook payment's, so intake did not know the expiry when it decided not to renew | The same |
| 45740 | A node was declared gone although an earlier target had let the leader begin to remove another voter. The shard never had a leader again | The map remembers which members any target since the last recorded change has left out |
| 32324, 62210, 84312 | [Faults of the simulation](changed-tests.md#a-thawed-build-and-a-forgotten-replay) | |

My first idea for the second row was to have intake predict, from its look-up, whether payment would adopt a dead hold. It can't tell a void that the copy knew from one that it didn't.
Asking for one renewal when the step reports the fact needs no prediction, and covers the third row too. The permission is dropped by any cold start, because an old copy of a replaying
order may predate its cancellation, and a renewal would then revive it.

The next sweep found a wrong status that the first had missed. In seed 46286 a renewal's authorization was in doubt, and all replicas restarted before its void went out. The look-up
showed only the first, expired hold, so the void was aimed at that one instead. The late authorization then executed, and the order read `hold: none` with a live hold. A void now keeps
its aim if that is later than every hold in the ledger and none is live. Seed 77741 caught a mistake in my own fix, which warned of a cancellation after a plain power cut.

A second reader then found two faults in the fix, by reading. The renewal could revive an order that had been cancelled after the copy, in a bulk replay of an outage's dead letters and with no
warning. So a voided hold is now replaced only if the order's dead letter said so, and an order that is stuck at payment must get that letter too. I first counted the voids in the ledger against the reversals that payment could have made. That failed two of 100,000 seeds, one each way:
11303 needed a second replay, and 4276 was warned of a cancellation after a mere power cut. Now the news of parking says which keys the step has used, so a hold under a later key is certainly one that was forgotten. The other fault was that a booking in doubt could be confirmed on the last seconds of its hold, so the renewal
now comes between the booking and the confirmation. Seed 25422 showed that a learner, too, may have been promoted without the map's knowledge, and can't always be declared gone.

## A restart with millions waiting

`bench/outages/restart` fills three nodes while payment is down, kills them all, and starts them with payment back. Every order is then looked up before its call. Both runs were on one guest of
eight cores. `verify` passed after each, and payment did not collapse.

| Waiting | Commit | All settled, after the kill | Most resident memory of a node |
|---|---|---|---|
| 1,943,883 | e663511 | 339 s | 924 MiB |
| 5,000,000 | b29a8fe | 673 s | 1,065 MiB |

## Where the sweep stands

At 35298ac, 100,001 of the first 100,002 seeds pass. In seed 32141 an order is restored from a copy in which it is stuck during a renewal. After one replay it is stuck again, uncharged, with `hold_expired`.
It shows nothing false, but one replay should have been enough, and the cause has not been traced.

Seeds 703782 and 501211 of later sweeps made [two holds in one replay](bugs/bug-one-replay-two-holds.md).
