# A split miscounted the orders that it could not read

**Seen.** Seed 9746224 at bde299c0 ended with one order `finishing` for good, and one shard's own count at -1. Seeds 55 and 448009750650 had the same cause: they pass with the mend, and fail with only the copies switched off.

**Cause.** Each half of a split reads the child's open orders, to divide the backlog's counts. An order whose read threw was left out, so that one bad order can't stop a split. The parent then counted it for ever, and the child fell below zero when it finished.
The sum hid that, unless the two halves missed different orders. The simulation's poison began to reach this read when it changed from a scan to a `get`.

| Option | Verdict |
|---|---|
| The split waits until every open order can be read | One bad order would stop a shard from splitting, and the bug can still begin between the guard and the division |
| The division tries again | The whole shard is down for as long as the bug lasts |
| Each half counts its own orders anew | The loan between the halves is worked out from both halves' counts, so they would have to agree after all |
| **Each half keeps a copy of the row, and mends its own counts once it can read that** | Chosen. The halves need not fail alike, and never speak to each other |

The copies lie in the timer, which tries a failing one again every ten seconds. They are kept from cluster version 6. Below that a row gets one more try, and the counts still drift if that fails too. An erasure does not reach a copy, but a copy goes within ten seconds of the moment at which its order can be read, which an erasure needs too.

**Tests.** `DivisionTest.ordersThatASplitCannotReadAreCountedByTheirOwnHalf`. Every seed now judges each shard's counts, and not only their sum.
