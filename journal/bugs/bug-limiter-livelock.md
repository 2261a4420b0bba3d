# Behind a limiter that spaces requests, no order got through

**Found by** an independent model tester who attacked the fix of [bug 1](bug-01-refusal-after-execution.md), which had caused it.

**How it showed.** With nginx's `limit_req` at 50 a second and no burst, 9 of 600 orders were charged in 45 s, against 441 before. Each look-up got 200, and the
call behind it 429.

**Cause.** A plain 429 puts the key in doubt, and one permit paid for the look-up and the new call, a millisecond apart.

**Fix.** After a 429 or a failure, closing the key is an attempt of its own, and the call follows after a pause of 0.1 s or more. The gate counts that look-up
toward the rate, and learns nothing about the operation from it. A permit of its own would not have been enough: nginx's default status is 503, which leaves the gate open.

**Test.** `ProxyRefusalTest.ordersGetThroughALimiterThatSpacesRequests`, with both statuses. Both fail without the pause.

**Cost.** In 45 s, 335 orders are charged with 429, and 235 with 503, where release 0.2.0 charged 441 and 472. One run each.

**Wrong turns.** Pausing only from the second retry on charged 177 with 503. The test then seemed to show a new stop, but it shared one limiter among nodes whose clocks have
different origins. With no latency anywhere, one node's gate settled at 2 calls a second, probably because each capture follows its authorization too closely; the test now has a latency.
I landed this without running `RecentCallsTest`, which the new kind of result broke.

**Winning the loss back.** Release 0.2.0 was faster because it took a plain refusal for "not executed", which is [bug 1](bug-01-refusal-after-execution.md), so each now costs a look-up. I first reasoned that
nothing more could be had, assuming that requests arrive at random. A test showed otherwise: the gate let calls out in pairs, and a capture ran into debt right behind another call. Under 100 calls a second it now
spaces them, and other calls stand back for an urgent one. The test is `ProxyRefusalTest.moreThanHalfOfSuchALimitersRateIsUsed`, in which 337 orders were charged before and 762 after.

| Captures in 45 s: three real nodes, a proxy that passes one request in 20 ms | Release 0.2.0 | Before | After |
|---|---|---|---|
| It answers 429 | 419 and 423 | 302 and 340 | 522 and 529 |
| It answers 503 | 515 | 195 | 200 |

**With 503** spacing did not help, since a 503 never lowered the rate. If every 503 did, a provider that fails some calls at random would have its healthy orders held back. `LimiterWatch` now tells the two apart by the
time between requests: only a limiter refuses those right behind a pass more often than the rest. Its 503s then count as 429s, and stay in doubt. The tests are `LimiterWatchTest`, and `ProxyRefusalTest.moreThanHalfOfALimitersRateIsUsedIfItAnswers503`, which failed before and now charges over 600.

The first version asked for strong evidence always. It passed that test, where one node sends everything, but each of three real nodes took 3 to 9 s to decide, and by then nearly every order owed a look-up. Weak evidence now does, unless the
region has lately served two requests that left together.

| Captures in 45 s: three real nodes, 1,200 orders, nginx at 50 a second with no burst | One run each |
|---|---|
| Release 0.2.0, with 503 | 604 |
| Strong evidence only, with 503 | 360 |
| Now, with 503 | 442 |
| Now, with 429 | 399 |

**Cost.** A wrong finding treats a region's bare 503s as 429s for 10 s, or longer if it recurs. Bad orders at even intervals cause one, which held up no other order in `BadOrdersTest.refusalsThatNameNoKeyHoldUpNoOtherOrder`. Behind such a limiter, a provider's own random 503s lower the rate too. With either status, one node mostly took the whole rate while the others made a call or two a second.

**Does a node starve?** Not for good. Three simulated nodes shared such a limiter for three minutes, in six runs with 429 or 503, a backlog or a steady load near the limit, and up to 5% of answers lost. One node took nearly all of the rate at any time, since it leaves
the limiter free only for a moment between its own calls. But the lead changed hands, at the latest when that node's queue was empty, and a node waited about 90 s at most. No order got stuck, also with a budget of 30 s. The gate was left as it is.

A tester once saw only 6 to 9 requests a second pass after an outage. No gate had a limit then, and that is about what the open orders make at a minute's back-off.
