# After a restart in an outage, nothing got stuck and nothing read uncharged

**Found by** a model that read the manual against the brief, and shown on real processes by two independent model testers.

**How it showed.** All nodes restarted while payment was down. Stuck orders read `charge: unknown`, and replays and cancellations got 503. Waiting orders never got stuck, nor did new ones that queued behind them. A replay that was refused throughout kept `hold: unknown` for good.

**Cause.** A restart can't be told from a restore, so every order is looked up first. That look-up needed both providers, and a call had no budget until it was done. A step that had ever seen a hold never again called itself clean.

**Fix.**

- A capture follows a booking, so either provider alone can show that there was none. `PartialLookUps` asks each by itself when a look-up has waited for 1.5 s. Such an order reads `uncharged` and takes commands. The steps still look it up before any call.
- A call that needs a look-up has the budget. If it is given up, its order is stuck exactly as one in an old copy is, and intake looks it up again. A warehouse step that could not ask payment blames payment.
- A call that has been looked up and is not in doubt is clean.
- The sweep of dead letters no longer waits for good at an order that gets no answer.
- The stuck order that became `rejected` is in [the entry on renewals](bug-02-stuck-order-charged-after-restart.md).

**Wrong guess.** Asking each provider by itself from the start. It doubles the look-ups of every healthy restart, and the partial answer then wins the race against the whole one.

**Tests.** `RestartInOutageTest`.

**Cost.** Up to two more look-ups for an order whose look-up is late.

## What can't be had

If payment is down and the warehouse shows a booking, or both are down, the order reads `charge: unknown` and can't be cancelled. In one history the nodes were restarted. In another the order was captured and the nodes were then restored from a copy.
The disks and every answer that can be had are the same in both, so `uncharged` would be false in one of them. `oneThatWasBookedSinceTheCopyClaimsNothingWhilePaymentIsDown` plays the second.

## What the fix broke

The outside check's `restore` scenario found it. An order was pending in the copy, and got stuck after the restore while the providers were down. Its look-up then showed the progress of the lost time, which intake took for a forgotten replay. So it was replayed with no operator, and got a second
hold after the first had been voided. Treating such an order "exactly as one in an old copy" was the mistake. A step that gives up before its look-up now names no unused key, and without one only a capture moves the order. The budget also begins anew at the cold start, since the outage that the copy knew
may have ended in the lost time. `oneThatGetsStuckBeforeItsLookUpWaitsForAnOperator` shows it.

The next run still had two orders that had been charged in the lost time, got stuck, and counted a replay that nobody had asked for. News that a step has given up now waits, for up to five minutes, until a provider has shown the order
to be uncharged. If the look-up shows a capture instead, the step is set going again and the order never reads stuck. The same run had two orders that were declined in the lost time, stayed stuck after the restore, and were then cancelled. A decline under a later key now counts as the trace of a replay.
