# Bug 17: the checkers excused too much

**Found by** a model that read the manual, the tests and the checkers. None of the bugs that testers found on real processes had been found by a seed.

| What was let through | Now | Test |
|---|---|---|
| The judge kept five examples of a promise, and the simulation excused only those, so five excused findings hid any sixth | The simulation sees every finding | `EvidenceTest` |
| `charge: unknown` on any open order | Only on one that was placed before the latest start of a node. `verify` takes that from each node's uptime, which no clock step moves | `UncertainPaymentTest`, `VerifyCommandTest` |
| An order left `stuck` by a late result, with no operator | A broken promise | `BrokenPromisesTest` |
| Both judges dropped every answer between a copy and its restore | Such an answer's version may not be undercut or used again, and its final status must be the order's end | `AcrossRestoresTest`, `test_restores.py` |
| A confirmed order without a hold, a booking after the hold's end, and `hold_expired` with a stepped clock | These excuses went with bugs 6 and 13 | The seeds |
| The outside check judged the 250 ms for moves only, and never let a hold end before a capture | It judges a rolling restart too, and its `holds` scenario refuses captures | `test_judge.py` |

## What the stricter judges found

- A seed showed `charge: unknown` with no restart. A tester had just found the same on real processes (bug-one-failover-counts-as-a-restart.md).
- 3 of 2,500 seeds showed a finished order whose version fell across a restore (bug-14-restore-forgets.md).
- Seed 84312 showed that a version falls if a leader's clock was an hour ahead in the lost time. I looked for another floor. The copy can't know its own future, and the providers' clock
  is not known until one has answered, which is after the first read. Versions now go by that clock once it is known. Before then it is open, and
  `AcrossRestoresTest.norDoesItWhilePaymentIsSilent` is expected to fail.
- Seed 500808 shows a cancelled order that ends `rejected` after a restore, and the outside check showed the reverse three times. The orders were declined or sold out, and none was charged. Two scripts that I wrote for it
  passed, so the cause is not traced, and the seed itself is the test that is expected to fail.
- Seed 500731 seemed to show a cancelled order that was charged. The judge was wrong: it took a void that payment had sent before the cancellation for the cancellation's mark. The real mark had hung, which is the case that no
  restore can bring back. Both judges now tell the two voids apart by their keys.

## The second pass

| What was let through | Now | Test |
|---|---|---|
| Both judges held nothing that was said between a copy and its restore against the ledgers | Each also judges the run as it stood at every restore | `test_restores.py`, `EvidenceTest` |
| One forgotten replay excused any number of holds, and hid two live ones behind them | It explains one. A hold also needs its replay by the time of the next read, and not only by the end | `BrokenPromisesTest` |
| A reason 15 s late, at payment only | 13 s at any step: the 10 s after which an order must read `delayed`, and the 3 s that status may trail | The same |
| Any attempt of 1 or more | It must fit the back-off, and the budget | The same |
| `stuck` after half of the budget. `chaos` and `demo` did not judge the budget | After all but 3 s of it. Both pass it to `verify` | The same |
| `hold_expired` after a quarter of a hold's life, or within an hour of its end | Only within the manual's margin, and 2 s | `UncertainPaymentTest`, `test_holds.py` |
| One drained or gone node that was switched off ended the check of `charge: unknown` | Such a node is left out. A run in which only those nodes restarted can so fail wrongly | `VerifyCommandTest` |
| The outside check let `replays` rise by any amount after a refused capture, and let an order leave `stuck` uncounted after a restore | One for each refusal or decline, never more than were asked for, and the second excuse is gone | `test_judge.py`, `test_restores.py` |
| It took any number of 503s, and didn't time the return from a fault that left no majority | `unavailable` needs a fault, and must end 3 s after it | `test_judge.py` |
| It judged a hold's end by when a booking arrived | By when it executed | `test_holds.py` |
| The simulation's operator looked at the newest map before it switched a drained node off | It does what `nodes drain` does. That look had hidden [a bug in the command](bug-drain-ends-at-an-old-map.md) | The seeds |

## The third pass

| What was let through | Now | Test |
|---|---|---|
| The outside check held the run as it stood at a restore to three rules. Two orders under a key, an order unlike its request, or a second charge of a lost order passed | To all 15 that need no final listing. An order whose 202 was lost is traced by its card token. The lack of that had made the first try fail healthy clusters | `test_restores.py`, with 18 planted records |
| There, a forgotten replay explained a hold of any time | Only one of the forgotten time | The same |
| In the simulation a forgotten job explained a hold of any order, and so did a replay that got no decision | Only if that order's dead letter was taken between the request and the hold | `ExcusesTest` |
| It left out every forgotten capture without a verdict | Only one that had no effect. The run as it stood at the restore is still held to that one | The same |
| A stuck order could read `charge: unknown` after a restart, though nodes now answer 503 there | A broken promise, in all three judges | `UncertainPaymentTest`, `test_restores.py` |
| `verify` judged the retry budget only when it was told it | It reads the nodes' own, and holds the orders since the latest start to it | `VerifyCommandTest` |

## What the judges still let through

These are known issues of the product, which the README lists.

| Let through | Expected to fail |
|---|---|
| Orders that a restore lost, and cancellations that reached no provider before it, are only counted | `BeyondARestoreTest.aKeyThatWasUsedAfterTheCopyIsNotChargedAgain`, and the one after it |
| In `RestoreTest`, one hold and its void for a cancelled order whose mark reached only the warehouse | `RestoreTest.aCancellationThatOnlyTheWarehouseHeardOfIsFollowedByNoHold` |
| After a restore, a status may go back until the order ends as before | `BeyondARestoreTest.norPending`, and those for an order that had ended |

These `verify` can't know. It comes after the run, and has only the answers, the ledgers and the nodes as they are now. Each record below is one that a sound cluster also gives, and each was a test that was expected to fail, until [faults were recorded](../checkers-after-recovery.md).

| Let through | The sound run that gives the same record |
|---|---|
| A reason that is between 3 and 13 s late, and any `delayed` | The step's nodes were paused or cut off. Nothing keeps a trace of that. The outside check plays the faults itself, and judges both in its outages |
| `charge: unknown` after only one node has started | A peer had restarted earlier and was still behind, so the two made a cold start |
| An order from before the latest start that stuck early, unless `--retry-budget` is given | The budget was shorter then |

`verify` reports poison and failover as `not judged`, and doesn't read the feed. `load` reads an order only in its first seconds, so the rule of 13 s seldom has evidence outside the simulation.
The outside check does not time a fault while it leaves no majority, for which nothing is promised.

**Cost.** `verify` reads each node's `/metrics` once, and says so if it can't. Nodes have one more metric.
