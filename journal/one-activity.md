# One activity for an order, and one end to its transaction

## The problem

Five wrong answers of 0.6.0 (B29 to B33) had one cause, by a model's review. What an order waited for was not a state. Four places combined the same flags in their own way, so an order whose note was awaited was busy for the backlog, still for its attempts, and absent from the list of waits.
Each change also settled the attempts and the version anew, and a rule had to choose among three ways to change an order. A second change in one transaction saw a state that had never existed.

## The design

`Activity.of` is the one reading of the flags. Rules change a draft, which the runtime hands to `Finish` when the rule has returned. An answer needs the version before that, so the part that readers see, `StoredOrder.derive`, can be called early and again.
The version rises if the two states' views differ, so no rule decides that. A state is now copied when it changes, and no longer when it is read.

## An order that a note holds up

A recovery does not read a waiting order of which the providers have heard nothing. So such an order must never have read `stuck`, or a restore would make it `pending` again. Only the last option was built.

| Option | Verdict |
|---|---|
| Make it stuck all the same | A status goes back after a restore |
| Park all waiting orders after any restore that may have lost a retry budget's worth of time | That is nearly every restore, and millions of orders |
| Have the other provider note that it is stuck | It needs a new note, a new kind of letter and a new replay |
| **Ask the other provider for the note itself, after a second** | Chosen. The order leaves its wait, and gets the ordinary attempts, budget and replay. A pass also gets 202 in an outage |

If no provider answers, nobody outside can witness the order's state. It can then be stuck, or safe from going back, or spared parking, but only two of the three. It shows its reason and attempts, and stays `pending`. A free order is in that case whenever the warehouse is down.
[A later design](stuck-in-a-wait.md) makes most such orders stuck.
A restore to before its note was asked for shows `attempt: 1` again, if no provider has returned meanwhile. A challenge needs no witness, since every recovery takes it up, so it is given up with the budget.

No step reports a failed follow-up. Intake blames a provider when an answer is 2.5 s late and that step tells of failing calls. Another order's failures can therefore get a slow provider blamed for a moment.

## What the fix broke

A model tester showed that the first version voided challenges which their shoppers had passed, although payment had returned before the budget's end. Intake gave a challenge up by its own timer, while the question still slept through its back-off, which lasts up to a minute. A forward call has a last try at the budget's end, and the question had none.

The question now has the same budget and the same retry policy (`Caller.hasBudget`), so payment gives the challenge up only when a try that began after the budget's end has failed. Intake's timer remains for a question that gets no turn, as after a cold start in an outage, and fires a minute later. A second question at the budget's end was not built, since intake could take the answer to one for the answer to the other. `HeldUpWaitsTest.passedChallengesGoOnIfPaymentReturnsLateInTheBudget` failed before this change.

That minute was a guess, and [gave challenges up while payment was up](bugs/challenge-given-up-while-payment-is-up.md).

## Old and new rules on the same seeds

Both comparisons ran before the second provider was asked for notes. Their scripts are in `experiments/finish`.

| Comparison | Result |
|---|---|
| `run` plays 80 seeds of 448 billion under each set of rules, and compares every committed state but for its version | All passed under both. 50 were alike to the end. In 26 a write first came at another time, which shifts the rest, so this was the weaker tool. In one more that showed as a time in the history. The other three first differed in a reason, twice, and in a renewal's time |
| `shadow` plays 400 such seeds, and has the old rules derive the tally, and the events after each single change | In 80,450 transactions no tally differed. The events differed in 32, by their look all in recoveries |

In most of those 32, each wait's event now stands before its own step's. In seven, the new rules tell of a passed wait that the old ones had skipped. In three, the old rules had sent `payment.released` for an order that was being charged, from a state between two changes.

## What a plain order costs

The machine was shared, and neither measure can show a difference of a few percent. The old rules are those of 7c7827b2, in the same build.

| Measure | Old rules | New rules |
|---|---|---|
| `bench/cost` at 2,500 orders a second, the loops' CPU for an order, one run each. The load had one core and was overloaded, and the JVMs were still compiling | 334 µs | 305 µs |
| `RulesCost`, the median CPU for an order and two reads on the tests' bench, two runs each | 74 and 79 µs | 80 and 83 µs |
| The same, garbage | 140,535 bytes | 140,831 and 141,363 bytes |

## What is left

- The cost should be measured again on an idle machine.
- The packages of the features still use each other. `ArchitectureTest` keeps the layers below them.
- Events still come from comparing two states, and not from one switch over the facts.
