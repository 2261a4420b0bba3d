# After a restore, a confirmed order could be cancelled

**Found by** two independent model testers, on real processes: one who kept a record of requests, and one who tried to break the fixes for restores. The fifth row was found by reading. A new model tester showed the last one, and that a declined card then made the order `rejected`.

An order is confirmed on its booking alone. Until its capture reaches payment, only the warehouse knows of that, and intake took payment's word as enough.

| How it showed | Cause | Fix |
|---|---|---|
| With the warehouse down after the restore, the order read `stuck` and its cancellation got 202 | Payment's answer freed the cancellation of an order that was stuck in the copy | It does so only if it shows no hold, since nothing is booked without one |
| The order was pending at `book` in the copy, got stuck in an outage after the restore, and stayed so. So did a rejected one | A step that gave up before its look-up named no unused key, so intake could not tell the verdict from that of a call in doubt | The step names the first key that it has not sent. An ending under that key or at a later step proves a restore, and the order goes on to it |
| The same, if the provider hung | A look-up that may have closed a key put its call in doubt, as if a request had been sent | `Call.Doubt` tells the two apart |
| A rejected or cancelled order read `stuck`, although the provider that was up knew better | One provider's answer was used only for the charge | Reads and replays get 503 until the other answers, and the order does not get stuck for five minutes |
| It was stuck on a booking in doubt, and the replay had booked under the next key | Only a later step or a capture counted as a trace | So does a later key, or more holds than its replays explain |
| Its hold had expired by the restore, and it read `stuck`, `hold_expired` | The booking was judged by today's time | A booking that the step never asked for confirms the order, as it did then |

**Wrong guess.** Resuming every order that got stuck since the start and has a booking. After a plain restart a booking in doubt looks the same, and that order would be [charged with no operator](bug-02-stuck-order-charged-after-restart.md).

**Tests.** `ForgottenEndingTest`. Most of its cases failed before. The rest guard what a plain restart must keep.

**Cost.** After a restart of all nodes, a stuck order with a hold can't be cancelled while the warehouse is down. One whose booking in doubt had executed can't be cancelled at all (409 `booked`), unless a replay fails for good.
An order that got stuck after a restore and then goes on counts a replay that nobody asked for. One more field in a stored call, and two in an open order.

**What the fix broke.** An independent model tester of this change found that a booked order whose card kept failing could be neither replayed nor cancelled after a plain restart. A replay that is stuck in its renewal
now frees the cancellation too (`orCanNotRenewItsHold`). My first repair asked for the void to be answered, and the next tester made that fail instead.

**A fix that was undone.** I also let a booking confirm its order if its answer or news was on its way at the cold start, since a restore may have forgotten a confirmation. That next tester showed that a plain restart then
shipped an order unpaid, which is worse (`butAPlainRestartConfirmsNothingOnAHoldThatHasEnded`). After a restore such an order is again stuck if its hold has ended, and `BeyondARestoreTest.soIsOneThatWasWaitingOnIt…` is expected to fail.

**More traces.** The same tester found that a renewal in the ledger did not always bring such an order back. Intake counted holds against replays, and a replay that fails in an outage makes none. It now looks for a hold after the one
whose expiry it knows, and does so for an order that was turned down, or is stuck on unread news, too. A release after an undeliverable booking also counts, since that order's void may not have got through.
Four cases of `ForgottenEndingTest` failed before: `alsoIfAnEarlierReplayHadFailed`, `orIfIntakeHadParked…`, `anOrderWhoseBookingInDoubtWasUndeliverable…` and `andSoIsOneThatWasSoldOut…`.

## What can't be had

Take an order that is stuck on a call in doubt. In one history nobody touches it, and the nodes restart. In another it is replayed, adopts that call's verdict and ends, no capture or void gets through, and the nodes are restored.
The disks and both ledgers are the same. So it reads `stuck` in both, and only a replay ends it (`ifItsOnlyTraceIsTheBookingThatWasInDoubtOnlyAReplayEndsIt`). That replay rejects it if it needs a new hold and the card is declined, since the other choice is to ship unpaid.
The same holds for unread news of a booking (`BeyondARestoreTest.soIsOneThatWasStuckOnTheUnreadNews…`). A renewal proves a replay but no confirmation, since the replay may have got stuck after it. So if the new hold has ended
too, the order is stuck again and not confirmed unpaid (`andOneWhoseRenewedHoldHasEndedToo`).

Nor can the warehouse know of a decline whose mark never reached it, so that order can be cancelled while payment is down. Barring that would bar every cancellation after a restart in such an outage. Keeping the decline from its customer until the mark has arrived would leave the order `replaying` through any outage of the warehouse. The same goes for any order while the only provider that knows of its ending is down.
