# After a cut link healed, an order was made whose caller had hung up and been refused

**Found by** an independent model tester of the API's edge, on real processes: 12 of 12 keys at a round trip of 80 ms, and 6 of 12 at 1 ms.

**How it showed.** A caller without a `Fencing-Token` sent an order over a cut link, hung up, and got `backlog_full` from another node. The link healed, its kernel sent the request again, and the order was shipped and charged.

**Cause.** [Bug 10's fix](bug-10-late-try-after-refusal.md) took a caller to be there if no hang-up followed its request within 25 ms. After a loss TCP sends one segment at a time, so the hang-up leaves only
once the request has been acknowledged. No fixed wait is long enough.

**Fix.** Before a node uses a token on a caller's behalf, the caller must answer something that was sent afterwards. Otherwise the request gets `unavailable` after a second.

| Protocol | The question | Why it is proof |
|---|---|---|
| HTTP/2 | A ping | A reset of the stream lies before the ping's answer |
| HTTP/1.1 | The answer's first byte, which is always `H` | A closed socket answers data with a reset, and never acknowledges it. The node asks the kernel what is unacknowledged (`SendQueue`) |

`100 Continue` would have been plainer, but not every proxy passes over one that it did not ask for. Only Linux is asked, so elsewhere HTTP/1.1 had the 25 ms alone, until [the rule changed](../lending-a-token.md).
Taking no caller to be there would refuse every order without a token there for five minutes, and no other system was at hand to try its own call on.

**Still open behind a proxy.** A new model tester cut the link between the caller and a stock proxy instead: 12 of 12 refused keys had an order behind nginx, and 4 of 12 behind HAProxy in TCP mode. The proxy answers before
the hang-up reaches it, and a node can't ask past it. So this is the case of bug 10 that can't be had, and the manual had made it sound rarer than it is.

**Tests.** `LateRequestTest.aTryWhoseHangUpIsFarBehindItMakesNoOrderAfterARefusal`, and `CallerPresenceTest`. The tester's script then made 0 of 12 orders at 1, 80 and 400 ms, and twice with nginx on the caller's side of the link. Callers that were there
were accepted through curl, Python, nginx and HAProxy, with and without TLS.

**Cost.** For five minutes after a refusal in their shard, callers without a token wait for a round trip and their own delayed acknowledgement, where they waited 25 ms. On a crowded machine the median
through nginx rose from 42 to 62 ms, and that of other plain-text callers on loopback not at all. One whose round trip takes over a second must send the header in that time.

## Behind a proxy, in 0.5.0

No node can take the honest retry and drop the held one, but it can [turn both back](../refusals-that-stand.md) (K8). `LateRequestTest.aTryWithoutATokenThatAProxyHeldUpMakesNoOrderAfterARefusal` and the tester's script now pass.
In `experiments/finds/refusals/refusals_stand.py` (at commit 185d7e7a), 500 late tries made no order after a killed node, a restart of all nodes or a split, and all 600 new keys were accepted at their first try.
