# One state machine for live events and recovery

## The problem

Six classes assigned an order's `status`, and eight its `hold` or `charge`. Recovery had its own copy of each ending, each with small differences. A model's review of 0.5.0 estimated that a wait would touch 50 files and be written twice.

## The decision

| Part | Job |
|---|---|
| `Fact` | What can happen to an order: 23 records |
| `Lifecycle.admits` and `apply` | Whether a fact still matters, and what it does. They read only the state and the fact. `ArchitectureTest` lets no other rule assign those four fields |
| `Lifecycle.owed` | What the steps must have been asked for in a state, as bits. `OrderSaga.advance` publishes the bits that a fact has set |
| `OrderSaga` | Turns each event into a fact, under a diagram of the whole saga |
| `Ruling`, `RecoveredOrder` | Turn the providers' records into the same facts, and then plan each step's work from the resulting state |

Since the machine is pure, `LifecycleTest` walks every state that the facts can reach in any order, and checks ten rules on each move.

## Options

| Option | Verdict |
|---|---|
| A sealed type for each status, as the review proposed | No. [The parts of the state don't follow the status](order-state.md), and each move would make an object that lives as long as a call |
| Feed the whole ledger to the machine, verdict by verdict | No. The two providers' verdicts have no common order, a note must beat an earlier booking, and a capture must beat a note. So `Ruling` still picks one ending by priority |
| Dead letters inside the machine | No. Filing one needs an error text and a number from a table. They became changes of their own |
| `owed` names each step's next call | Only the three requests that follow an ending. A step's plan also needs the keys of its calls, which only the ledger has |

## Old against new

Both ran seeds 0 to 149, with a temporary trace of every state that intake logged or stored and every event that it published, less versions. That is 50,523 lines, and 28 of the seeds have a recovery. 141 traces were identical. The other nine:

| Seeds | Difference | Verdict |
|---|---|---|
| 52, 68, 138, 145 | A recovered order that is about to be cancelled shows its hold as the provider has it. It used to read `unknown` | Kept, since it is true, and removes a special case |
| 1, 70 | A replay during an outage stores the reason that readers used to derive | The same to readers |
| 27, 56 | A fact that no longer matters causes no write, so rows leave their slots in another order | The same to readers |
| 116 | The simulator drew another tracking number | Not traced. All else in that trace is equal |

Versions may rise by more than before, since some changes are now two facts.

The comparison missed two differences, which older tests then caught, and both were put back. An upgrade left `hold_released` out of a stuck order's history, and a dead letter no longer raised an unsettled order's version.

## What it did not gain

The review expected 600 fewer lines. The change removes 651 lines of code and adds 654, without imports and comments. Most of recovery's length is not a copy of the live rules: it decides which letters and pending changes survive,
and what each step does with keys in doubt. The gain is that each rule stands once.

## Notes, requests and the timer

The review also asked for one protocol for notes, one timer and one class for each kind of request. That change removed 382 lines and added 285. Seeds 0 to 149 and 120 seeds from 192 billion had the same fingerprint before and after, which covers every answer and the number of packets.

| Part | What became one | What did not, and why |
|---|---|---|
| Notes | `Notes` asks for and receives those of cancellations, dismissals, passes and renewals, and receives those of erasures. The event holds its stored message, in place of ten copied fields | Refunds and shipments keep their own events, and each kind its own list. Release 0.5.0 must read them during an upgrade, and on paper the translation was as long as the code that it replaced. They can join once cluster version 5 is dropped |
| The timer | The stock checks use it, as do waits, claims, early cancellations and replays that wait for a void | The inbox's retries have no subject in their keys, are bounded in bytes, and must fail on a row that can't be read |
| Requests | Every request finds its order in one place. Refunds and shipments share `KeyedChange`, and the two hints share `Hint` | |

The review expected 400 fewer lines from the notes alone.
