# Two header table sizes in one frame broke an HTTP/2 connection

**Found by** a model that was reading the code, and then shown on real processes: `nghttp -c0 -c4096` got no answer from a node.

**Cause.** The next head must announce the smallest size that the peer has asked for, and then the last (RFC 7541, section 4.2). Netty reads a frame's settings into a map, which keeps only the last.

**Fix.** `Http2Reader` passes each size on, and `HeadEncoder` applies the smallest and the last when the next head begins. That serves calls to providers too. An `HTTP2-Settings` header had the same
gap, so one that gives a setting twice is now answered over HTTP/1.1. `nghttp` then got its answer.

**Tests.** `Http2RulesTest.ofSeveralTableSizesTheSmallestAndTheLastAreAnnounced`, and `anUpgradeThatGivesASettingTwiceIsNotTakenUp`.

**Cost.** One comparison for each head.
