# `GET /v1/waits` lacked open waits

**Found by** a model tester (B30).

**How it showed.** In an outage the list lacked open challenges, and waits whose pass awaited its note, and named no unanswered shard. A reader who paged during a renewal missed that order's wait.

**Cause.** The list reads the timer's rows, and an order with nothing due had none. During a renewal its row went to the wait's end, and then came back.

**Fix.** The end of each transaction gives every order with an open wait a row. While its next moment depends on an answer, that row is at most 30 s ahead, so it moves only toward the list's end.

**Tests.** `HeldUpWaitsTest`. `WaitListings` holds the list against the orders throughout every seed with waits, and the outside check does so in its outage.

**Cost.** Such an order is written every 30 s for as long as the answer takes.

**What is left.** The replay of a stuck order can move its row toward the list's start, for its next renewal. A reader who pages at that moment can miss it.
