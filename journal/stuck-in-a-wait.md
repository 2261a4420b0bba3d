# An order that is stuck in its wait

## The problem

The brief promises that an order reads `stuck` once its retry budget is spent. An order that waited for the note of a timeout, a renewal or a pass [did not](one-activity.md#an-order-that-a-note-holds-up), if both providers were down, or if one was down after a cold start.
A recovery does not read a waiting order of which it has no news. Had that order read `stuck`, a restore would make it `pending` again, and charge a customer who had been told that it would not go on.

## The options

| Option | Verdict |
|---|---|
| Make it stuck all the same | It errs only after a restore, but then it charges somebody unasked |
| Park all waiting orders in every recovery | Millions of orders for nothing |
| Take the backup as the witness | Old folders and `--before` go back past it, and a cluster need not have one |
| Show it `replaying` after a restore, and let it go on | The status does not go back, but the charge is still unasked |
| Let every note go with one fence | An old copy could confirm an order whose cancellation the silent provider has, or void the hold of one that was confirmed |
| **Make it stuck once a recovery would have a sign** | Chosen |

Only the last was built. There are two signs.

- **A note that says so.** It changes no outcome, so one fence is enough. It covers every case in which one provider answers.
- **The timer.** A timeout or a renewal is in every earlier copy of the shard. A recovery reads the timer from its start, parks each order whose moment is a whole budget back by the time of day, and stops at the first that is not. It asks no provider about them.

The earlier entry said that an order can have only two of three things: be stuck, be safe from going back, and be spared parking. That is true of each order, but the timer tells which few orders have to give up the third.

A plain pass at the second provider also needs only one fence now. It agrees with any note that another copy can have, since a recovery takes the largest amendment of all notes. `fence.pml` allows a note with one fence before the booking, so the model is unchanged.

## Not too early

The awaited note may sleep in its back-off, or wait for its turn, at a provider that is back. So the new notes are also the last try. The order becomes stuck only if one of them has failed, or a step's outage clock runs. An answer counts after 2.5 s, since the other provider may have returned in the same moment.

## The cost

The lost time includes the time in which the cluster was down. After two hours of that, each order whose wait ran out in the first 105 minutes is parked, with the default budget, and goes on with the usual replay of `restored` orders. That is one write for each. It was not timed with millions of orders.

## What is left

A pass or a cancellation that reaches no provider leaves no sign, in the copy or outside it. Its caller has had only 503, and its order stays `pending`, with its reason and attempts. Only parking every waiting order would make `stuck` safe there.
A recovery goes by the present retry budget, so one that was lower for a part of the lost time can be missed. A model tester has shown that such an order is then charged with no replay. `HeldUpWaitsTest.itAlsoStaysStuckIfTheBudgetIsRaisedBeforeTheRestore` is expected to fail. A fix must either keep the lowest budget that was ever set among the settings, or park every order whose moment has passed.
