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

## What the judges still let through

- A version that falls, in seeds with clock steps, where it is counted. Orders that a restore lost, and cancellations that reached no provider before it, are counted too.
- A second hold after a replay that a restore forgot (`Excuses`).
- `verify` judges the retry budget only when it is told it, allows a reason to be 15 s late, and judges neither poison, failover nor the feed. It does not hold `delayed` against the nodes' faults.
- The outside check skips its limits on time for faults that leave no majority, and takes any number of 503s for reads.
- The simulation's operator declares a node gone only when that is safe, and switches a drained node off only after it has seen the newest map.

**Cost.** `verify` reads each node's `/metrics` once, and says so if it can't.
