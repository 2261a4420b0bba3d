# A new key was refused as expired

**Found by** a model tester (B39).

**Cause.** Release 0.5.0 archived some orders without their key's digest, and such an order matched every key that was searched for.

**Fix.** A key that is dated after such an order matches only if it comes with the same basket.

**What is left.** A second purchase of the same basket is still refused, while keys are searched for. Nothing tells it from a repeat whose clock was fast, and the manual allows a clock an hour. The tester proposed a small margin, and the earlier test asked for it, but that would turn such a repeat into a second order. The tester's script buys the same basket, so by reading it still fails.

**Why the nodes can't do better.** In one history a shopper's clock is 45 minutes fast, and the same request is repeated. In another the clock is right, and the shopper buys the same basket 45 minutes later under a new key. The archive has the same order without a digest, and the request has the same key and content. The first must be refused, and the second accepted.
Every order that is archived today has its digest, so no new record is needed, and none can be added to the old ones. An adapter has the digest if 0.4.0 or later placed the order, but no look-up returns it. Accepting the request and leaving it to the adapter's last guard would make a second order of a repeat, and would charge it if the first is older than 0.4.0.

**Tests.** `KeySearchesTest`.
