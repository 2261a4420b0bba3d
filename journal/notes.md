# A decision counts only once a provider has a note of it

## The problem

An operator dismisses a failed capture because the money was collected another way. Release 0.3.0 answered at once, and then sent payment a `void` whose key
marked the dismissal. If payment was down from then on and the nodes were restored, the dead letter came back, and its replay charged the card
([the report](bugs/bug-restore-forgets-dismissal-in-an-outage.md)). A cancellation could be lost in the same way, and the order then shipped. Seed 9542575 needed no outage
for that: the cancellation was answered 49 ms after the copy, and the nodes died before either mark had left.

Only the providers outlast a restore. If the answer leaves before they have heard, then the backup and both ledgers can be the same as if nobody had decided
anything. No rule that runs afterwards can tell the two apart, so the order of the answer and the mark had to change.

## What was built

The decision commits as a wish, which readers don't see. The providers get an undo of an unused key, with the decision as its `reason`. The first answer carries the
decision out, and the request is answered then, or with 503 after 2 s. `Wishes` has all of intake's part in about 90 lines.

| Question | Options | Choice |
|---|---|---|
| What a note is | A new route; a count in the key, as in 0.3.0; a field on an undo | A field. An undo of an unused key is harmless, and adapters already store and list it. A count in the key made every undo of a cancelled order carry the mark, and needed a phase and a rule for an undo that was already under way |
| Who sends it | Intake, as a caller of both providers; the payment and shipping steps | The steps. Intake has no queue, gate or fence of its own, and would have needed two of each. For a step a note is one more follow-up, and it needs no state, since the call says what it is a note of. The price is two events, and that a step must have a leader |
| Whether a wish can be withdrawn after the 503 | Yes, so that 503 means "nothing happened"; no | No. The note may be on its way, and a later recovery would act on it. Withdrawing needs the note's key closed at a provider that is down. So a 503 is no decision, as everywhere else in the API |
| How the request waits | Answer it anew every few milliseconds; wait for the order to change | It waits, under a follow-up request that only reads. Answered anew, a dismissal of a refused `unbook` would also dismiss a refused `void` that had come meanwhile, and that nobody had seen |
| How a job counts | When it wishes; through the job's id in the wish; by a table of awaited orders | The table. A job's count is an answer, so it can't count wishes. With the id in the wish, two jobs couldn't await one order, and recovery would have to know about jobs |
| An event of a note whose handler throws | Park it, as any other; try it for ever | For ever, at most 32 s apart. A parked event needs a replay, and no replay is taken while a wish waits |

A note's key has a series of its own, such as `ord_…-void-cancelled7-try1`, where 7 is the order's version. So it uses up no key of a real undo, and two dismissals
of one order have different keys. A note whose stored call can't be read is recognized by that series. Otherwise its `nothing` would pass for the real undo's answer, and a
hold would stay.

A cancellation now costs two notes besides its real undos, where 0.3.0 sent one or two undos that had nothing to undo. The healthy path gains 14 bytes of digest on the
authorization. Payment drops them from its state once it has the hold, since that state is logged again with each later step.

## Measured

Three nodes and both simulators shared three cores, with 24 shards. Each row is one request of one run.

| Request | Providers | Answer |
|---|---|---|
| Dismiss | Both up | 202 in 50 ms |
| Cancel | Both up; warehouse down; payment down | 202 in 45, 14 and 39 ms |
| Dismiss, and a replay after it | Payment down | 503 after 2.02 and 2.01 s |
| Cancel | Both down | 503 after 2.01 s, and the order still reads `stuck` |
| A job that cancels 2,002 orders | Both down | `running`, with 0 done |

All three nodes were then killed and started again, and the providers came back. The single cancellation took effect after 2.2 s, and the job finished with 2,002 done after
6.7 s. All holds were released within 19.4 s. The dismissed order's replay changed nothing, and no capture was sent for it.

The same restore was played on 0.3.0 and on this design: the nodes were copied, a dismissal and a cancellation were made with the providers up and two more with both down, the copy
was put back, and all four orders were replayed. Release 0.3.0 answered all four decisions with 202, and then charged the two that it had answered in the outage. Now those two get 503,
so their operator knows that they don't stand yet, and the two that were answered are not charged. In an upgrade from 0.3.0 with nine orders, five of which had just read `charge: unknown`, no version fell.

## What went with the guessing

With notes and fences a cold start is either plain or closed, so no rule needs to ask whether the providers are ahead of it. The change added 1,092 lines to the services and events
and removed 1,930. `OrderState` went from 40 fields to 31, two of them new, and has no incarnation. Four jobs of that code had nothing to do with restores, and each needed a
home:

- **The provider's time.** A look-up used to bring it before a call with a deadline. The call now waits for the node's probe. A deadline that is set meanwhile leaves the least margin,
  3 s, since a wrong clock could otherwise make the margin an hour and park an order on a good hold.
- **A stored call that can't be read.** A look-up used to supply its target. It now gets a deadline that has passed, so its key is closed and nothing is sent. An undo is then made again
  from the step's state, which for that reason keeps the key that it is undoing.
- **A job that waits at one order.** It used to run ahead of its cursor. The table of awaited orders does the same with less.
- **Versions.** An order that 0.3.0 showed as `charge: unknown` reads otherwise now, so it loads with its version raised by one. Versions that had leapt to the time stay there.

`OldOrders` and `StepLayout` read the earlier formats. Only rows of 0.1.0 had been kept as a test, and that release had no slots. `StoredFormatsTest` now also opens shards that 0.2.0
and 0.3.0 wrote with calls in flight.

## A wrong guess

The first version let a real `unbook` go with the warehouse's fence alone, since its order has ended. But a copy can hold a rejection that the true cluster dropped, and then went on to
confirm. So an `unbook` needs both fences, as the booking does.

## What it costs

A decision now needs a provider, where it needed only the shard. It also needs intake to handle the note's event. A bug that makes intake throw on every event of an order therefore holds
up that order's cancellation until the bug is mended, where 0.3.0 could cancel it.

## Room for more wishes

A storefront's cancellation of a moving order can use the same wish: `OrderState.isUndecided` already keeps any news from ending such an order. What it lacks is a step that can be
called off during its forward call, and `mayBeBooked` must then allow for news that intake hasn't heard. A refund is one more `Decision`, whose note carries an amount.
