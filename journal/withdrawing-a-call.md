# Withdrawing a call that waits

## The problem

A step holds a [cancellation](cancelling.md) until its call has ended. A call that waited in a queue ended only at its turn, and while the warehouse is down no call has a turn. So a shopper who cancelled kept the hold for up to the retry budget of 15 minutes.
Queues are sorted by time, and nothing led from an order to its row.

## The options

| Option | What it costs |
|---|---|
| Sweep the queues after a cancellation | A scan of up to 5 million rows for one order, and a record of pending sweeps for the next leader |
| Pass the cancellation on, and leave the row to be dropped at its turn | Only that row knows whether the call is in doubt, so the hold could be voided under a booking that still executes |
| Keep the row's key in the step's state | Each retry moves the row, and would rewrite the state. The rules would know of queues |
| **An index from the order to its row** | One more small row, written and deleted with each call that waits |

We chose the index, for `reserve` and `book` only. While an authorization waits there is no hold to free, so payment's backlog, which is the large one, pays nothing. A healthy call never waits, and pays nothing either.

The step asks for the withdrawal in the transaction that takes the cancellation, so the call ends in the same entry and a change of leader can't lose it. A call that is in flight just then is looked at again when its attempt fails.

## What stays

A booking in doubt is not withdrawn, though [a reservation is](bugs/bug-hold-stands-behind-a-hung-call.md). Its hold stands until the key is closed or the budget ends, since goods must not move without one. That is the case when the warehouse hangs rather than refuses, but only for the calls that left before the gate shut.
Calls that an earlier release queued have no index, and end at their turn.

`CancelAndRefundTest` has both cases, with the services together and apart.
