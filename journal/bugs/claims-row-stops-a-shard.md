# One customer's claims took their shard down a week later

**Found by** two model testers (B52).

**How it showed.** A reseller placed 18,000 orders under a claim that ended soon after each. Each order rewrote a row of 360 kB. When older claims came due, a leader wrote 72 MB in one entry and stepped down, and so did each successor.

**Cause.** The limit of 1,000 bounded only the uses in force, while the row kept each for a week longer. A round of the timer took 200 timeouts whatever they wrote, and each rewrote the row even if it had removed nothing.

**Fix.** A row keeps at most 1,000 uses, and drops those that ended first. Ended uses are kept only in case the clock was ahead. If a dropped one is in force after all, so are the 1,000 that stayed, and they use up any limit.
A row that has not changed is not written, and an oversized row of an earlier release shrinks at its next write. Every timer now fires through `Transactions.whileRoom`, which stops when the group has its fill of uncommitted bytes.

A row for each use would make an order cheaper still, but it is a new format, and the count would read up to 1,000 rows.

**Tests.** `ClaimRowTest`, and `TimerTest.aStoreWithoutRoomFiresOneTimeoutInEachRoundAndLosesNone`.

**Cost.** None for an order without claims. A full row is still 20 kB, which each of that customer's orders writes. If the clock was ahead, a row was full, and orders are then cancelled, the count can lack as many dropped uses as were cancelled.
