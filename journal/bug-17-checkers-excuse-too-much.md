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

## What the judges still let through

- Orders that a restore lost, and cancellations that reached no provider before it, are only counted. The README lists both.
- In `RestoreTest`, one hold and its void for a cancelled order whose mark reached only the warehouse. To prevent it, every authorization after a restart of all nodes would have to wait for the
  warehouse, so that its outage stopped payment too. That was not built. The README lists it, and `aCancellationThatOnlyTheWarehouseHeardOfIsFollowedByNoHold` is expected to fail.
- After a restore, a status may go back until the order ends as before, which the README lists, and the simulation drops a forgotten capture that got no verdict, which no look-up shows.
- A forgotten job explains a hold of any order, since a job names none. A read before the restore that shows no such replay now contradicts it.
- `verify` judges the retry budget only when it is told it, since a cluster's budget may have changed since a history. It can't know when a node was paused or cut off, so it
  can't hold a reason to 3 s, or `delayed` against a fault. The outside check does both, in its outages. `load` reads an order only in its first seconds, so the rule of 13 s seldom has evidence outside the simulation.
  `verify` judges neither poison, failover nor the feed.
- The outside check does not time a fault while it leaves no majority, for which nothing is promised.

**Cost.** `verify` reads each node's `/metrics` once, and says so if it can't.
