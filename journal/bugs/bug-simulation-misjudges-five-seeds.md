# The simulation failed five sound runs

**Found by** model developers' sweeps. The seeds play these stories at 8418f306, but for 9021897, which is older. Each was traced with a print of every change to the order, or by its story.

| Seed | What happened | The simulation now | Test |
|---|---|---|---|
| 9327010 | After a restore the warehouse sat on an order's look-up, within the call time-out of 10 s. The closing restart, which claims that nothing is under way, came first. Its new look-up rightly confirmed the order, which had been charged | Is not at rest until each intake has looked up its orders with dead letters. One that never does now fails the run | `ClosingTest`, which plants nodes that overlook the ledgers until the restart |
| 9021897 | Two of three nodes restarted. The third still led, and wrote an order that could commit only after the cold start. It read `charge: unknown`, as the manual allows | Allows that for just those orders: a voter started while most were not ready, and the leader of that time wrote the order and committed none since | `UnknownChargeTest`, which plants a cold start at each failover |
| 9403151 | A replay was written before the copy and committed after it. The restore dropped it, but not its hold | Dates the taking of a dead letter by its commit. One that had committed before the copy still explains nothing | `ExcusesTest` |
| 9407858, 9411382 | A `gone` got no answer, and took effect once the stand-in ran, as the runbook warns. At that instant the storm destroyed a second node of the same groups, so two disks were lost | Counts a node that is declared gone as a lost disk until its groups have left it | `LostDisksTest` |

**Wrong guess.** That intake had lost the look-up of 9327010. The ledger shows it, late. The look-ups that were answered meanwhile were partial ones, which prove nothing about an order that is booked.

**Cost.** None to the product. `verify` sees no commits, so on real processes it can still flag an order like that of 9021897.
