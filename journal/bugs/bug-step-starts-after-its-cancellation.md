# Shipping booked orders whose cancellation it had noted itself

**Found by** a model tester, on real processes.

**How it showed.** Stock's nodes were frozen while orders were placed, cancelled and erased. When stock came back, shipping booked those orders, with the erased addresses, and unbooked them later.

**Cause.** A step that had no state of an order kept nothing of intake's word. It relied on the cancellation that comes from the step before, behind the event that starts it. That one can be a whole backlog behind. Stock had the same fault.

**Fix.** Stock and shipping keep a row for such a cancellation, in `EarlyCancellations`. A start that finds it makes no call. If the cancellation has no note yet, the call is held back. This needs cluster version 5.

| Other option | Why not |
|---|---|
| Keep it in the step's state, which a start reads anyway | Intake's word can also come last, and that state would stay for good |
| Pair the two words, and delete at the second | Recovery and replays repeat or drop either one |
| Delete the row when the cancellation is passed on (tried) | `ChoreographyTest` found rows that intake's late word had left. |
| Keep a row for one retry budget after every undo (tried) | Five tests demand that a finished order leaves nothing. Only a cancellation that has overtaken intake's word now leaves such a row |
| Ask intake before each booking | A round trip for every order |

Seed 25065 of that test showed one more leftover. A rejection dropped the cancellation that payment had parked, so it was never passed on. It now is.

**Test.** `CostOfAnOutageTest.aStepThatHasHeardOfACancellationIsNotStartedLater`. On real processes, `experiments/finds/money/booked_after_cancel_and_erasure.py` (at commit 185d7e7a).

**Cost.** Every order costs stock and shipping one more read, of a table that is nearly empty. It was not measured. A cancellation writes two small rows in each. They go when it is over, or after 30 days if intake's word came over a retry budget behind the other. They name only the order and its customer.
A step that gets the start before intake's word, or whose handler first threw on that word, still makes its call, and undoes it.
