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
- **The timer.** A timeout or a renewal is in every earlier copy of the shard. A recovery reads the timer from its start, parks each order whose moment has come by the time of day, and stops at the first that is not. It asks no provider about them.

The earlier entry said that an order can have only two of three things: be stuck, be safe from going back, and be spared parking. That is true of each order, but the timer tells which few orders have to give up the third.

A plain pass at the second provider also needs only one fence now. It agrees with any note that another copy can have, since a recovery takes the largest amendment of all notes. `fence.pml` allows a note with one fence before the booking, so the model is unchanged.

## Not too early

The awaited note may sleep in its back-off, or wait for its turn, at a provider that is back. So the new notes are also the last try. The order becomes stuck only if one of them has failed, or a step's outage clock runs. An answer counts after 2.5 s, since the other provider may have returned in the same moment.

## The cost

The lost time includes the time in which the cluster was down. Each order whose wait ran out in that time is parked, and goes on with the usual replay of `restored` orders. That is one write for each. It was not timed with millions of orders.

## Whose budget

At first a recovery spared the orders whose moment was less than a retry budget back. That was today's budget, and [the lost history's could be shorter](bugs/stuck-order-after-a-change-of-budget.md).

## What is left

A pass or a cancellation that reaches no provider leaves no sign. Its caller has had only 503, and its order stays `pending`, with its reason and attempts, until the time of its wait is up. From then on the timer is its sign, and it reads `stuck`.
With several open waits, all must be due, or one that nobody has passed, since a copy's timer lacks a wait whose pass was under way.

No rule can make it `stuck` sooner and keep the other promises. Take a copy of the folders in which an order waits with a month left, and two histories:

1. Both providers become unreachable. Nothing else happens, and an hour later all disks are lost.
2. The same, but a pass arrives in the first minute, gets 503, and the order reads `stuck` after its budget.

The copy and the providers are the same in both. After the first, the order must go on waiting with no replay. After the second it must not read `pending`, and must not be charged at its timeout.
So either every recovery parks every waiting order, or the second history must not show `stuck`. The same two histories show why such an order's `attempt` is back at 1 after the restore.

| A record that we could begin to write | Why it does not tell them apart |
|---|---|
| A note, once a provider is back | It is written already. The disks are lost before that |
| A regular "no order is held up" at the providers, whose absence parks all | It is absent in both histories, and in the downtime before any restore. Every recovery that came later than a budget would park every waiting order |
| A mark in the backup's store | It would do for a restore from that store. But a cluster need not have one, and copied folders are recovered without it. A miss would charge somebody unasked, where today's fault is only a status |
