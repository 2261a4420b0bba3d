# The replay after a restore charged an order that had been left stuck

**Found by** a model tester, as a lead that it had no time for.

**How it showed.** An order became `stuck` in its wait before `confirm`, and its pass was noted after the outage. The backup had it as `stuck`. `recover --replay` charged it, although the manual says that this replay leaves such orders out.

**Cause.** A lost replay could have confirmed the order without any call, so recovery must confirm it. It then parked the capture like any other, with the reason `restored`. The same went for an order that was stuck on a booking in doubt, or on a hold that had expired after its booking.

| Option | Verdict |
|---|---|
| Leave it stuck | A customer may have seen it confirmed |
| Show `charge: failed`, which also stays out of that replay | The feed would tell of a failure that never was |
| **Keep the order's reason on the capture's dead letter** | Chosen. A flag on the letter says that recovery has parked it, so it can still be dismissed or given a new card, and a later recovery keeps the reason |

If a call shows that the lost history had replayed the order, the reason is `restored` as before.

**Cost.** Release 0.6.0 ignores the flag. While it leads, such an order shows no reason and can't be dismissed, and a recovery by it can give the letter the reason `restored`.

**A test that relied on it.** Three cases of `RestoreTest` let the bulk replay charge an order that was stuck on a booking in doubt. Their lost history had replayed it, but its capture was refused and left no record, so the order could as well have been left stuck. It now gets a replay of its own, as the orders that were stuck at other steps already did.

**A fear that was unfounded.** No replay takes an order through a wait that nobody has passed, since the booking's key names those waits. `noReplayTakesAStuckOrderThroughAWaitThatNobodyHasPassed` checks that.

**Test.** `HeldUpWaitsTest.anOrderThatWasLeftStuckBeforeItsConfirmationIsNotChargedByTheReplayAfterARestore`. The script is `stuck_order_is_charged_by_the_replay_after_a_restore.py` in `experiments/finds/0.7.0/waits-and-refunds`.
