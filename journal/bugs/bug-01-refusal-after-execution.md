# Bug 1: a call that had executed counted as not sent

**Found by** two independent model testers, of the connectors and of a record of requests. One put a stock HAProxy before the provider.

**How it showed.** The provider died after booking and before answering. HAProxy reset the stream with `REFUSED_STREAM`, the key was sent again with no
look-up, and 10 of 10 orders shipped twice. Behind a proxy's own 503, orders read `hold: none` over a hold that was never voided.

**Cause.** The node believed a status, or a frame, that any hop can make. RFC 9113 says that a refused stream was not processed, and we took a
specification's word for what every proxy does.

**Fix.** `NotSent` now means that no byte was written. A 400, 429 or 503 is believed only if its body names the call's key in `not_executed`. Otherwise the
key is closed first. A plain 429 still lowers the rate and spends no budget. After a plain 400 the key is closed at once, so that the order is parked as
before, or adopts its verdict. The word is about the key and not the request, so the simulator withholds it for a key that it has seen.

**Choices.** Believing no refusal at all would have been simpler, but then every order that is tried in an outage reads `hold: unknown`. The word is in the
body, since small proxies pass bodies on and drop headers.

**Test.** `ProxyRefusalTest`, and the seeds' fault `BROKEN_PROXY`. With every refusal believed, 8 of its first 9 cases fail, and 31 of 600 seeds.

**Cost.** A look-up for each refusal without the word, and `hold: unknown` until the void.

**What went wrong.** The fix caused [a livelock](bug-limiter-livelock.md). I had thought of a look-up taking a limiter's last token, and decided that chance
would separate the two requests. I also checked `expires_at` on every entry of a look-up at first, which turned a capture's wrong entry from a quick dead letter into a slow one.
