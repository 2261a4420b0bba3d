# A pass that had been refused read `passed` after a recovery (B94)

**Found by** the simulation.

**Cause.** A pass and a cancellation each take effect when their note is answered. The provider keeps both notes, and they don't show which answer the shard heard first.

**Fix.** From cluster version 7 a pass that still awaits its note takes no effect once a cancellation has been accepted. The outcome is then known when the cancellation's note is asked for, and that note's key names the waits. A recovery leaves those passes out, with their amendments. A memo could not carry this, since a cancellation's memo is taken by the feed's partitions.

**Test.** `WrongAfterARestoreTest.aWaitWhosePassWasRefusedReadsClosedAfterEachRecovery`.

**Cost.** A pass that races a cancellation gets `wait_closed` a little more often.

## A rejection

A rejection has no note. So an early pass whose note was stored, but whose answer came after a decline, still read `closed` and then `passed`. The providers have the same calls whichever answer the shard heard first, so the shard must not depend on that.

| Option | Verdict |
|---|---|
| A note that names the late passes, as a cancellation has | Until it is stored, the wait could be shown neither way. It needs the same delay, and one more call |
| Reject at once, and leave the pass pending | A final order would have a running wait, and could still be amended. Both checkers forbid that, as the manual does |
| **The pass goes first** | Chosen. From cluster version 7, the news of a rejection is deferred while a pass awaits its note |

A wait for a card times out only after that note too. A check that finds the goods sold out lets such an order go on, and its reservation decides.

**Cost.** A rejection that crosses a pass shows up to a second later. If no provider takes the note, the order reads `delayed`, and `stuck` after the retry budget. Its replay then rejects it. A shopper's wait for a card stays open meanwhile.

**What that fix broke.** A model tester found two ways to a charge after the shopper's time, with `timed_out_challenge_is_charged.py` and `card_is_taken_after_its_timeout.py` in `experiments/finds/0.7.0/recovery`.
An order that became stuck forgot that it had asked about its challenge for the last time, so its replay took the deferred answer for a new challenge. It now keeps that. And a wait for a card that stayed open took a card, which it now refuses once its time is up. That wait still reads `open` and gives no reason until a provider has the note.
The tests are the case `challenged` of the second test below, and `suchAnOrderTakesNoCardAfterItsShoppersTime`.

**Tests.** `WrongAfterARestoreTest.aPassThatARejectionHasCrossedReadsTheSameAfterARecovery` and `suchAnOrderIsStuckIfNoProviderTakesTheNoteAndItsReplayRejectsIt`. The first replaces an expected failure that required `closed` both times. It requires the same state both times, which is now `passed`.
