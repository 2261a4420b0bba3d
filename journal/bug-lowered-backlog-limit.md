# After the backlog limit was lowered, an empty shop answered `backlog_full`

**Found by** a model tester of the core, by reading. It was then reproduced in the simulation.

**How it showed.** One busy customer's shard borrowed in an outage, and the backlog drained. The nodes were restarted with a hundredth of the limit, and the first order was refused.

**Cause.** Loans are counted in orders, and a lender stops asking for its own back once it lacks a 64th of its share. That can be more than the whole of the new share.

**Fix.** A shard always takes orders up to a twentieth of its share, which it never lends anyway. That lasts it until it has borrowed back.

**Test.** `BacklogLimitTest.bothBoundsHoldOnceTheLimitIsLoweredAfterAnOutage`.

**Cost.** A cluster whose backlog is already past the lowered limit can take up to a twentieth of that limit more.

## Still open: the backlog can pass a lowered limit

A model tester saw that one just under it can too. With 2,397 orders waiting, nearly all in one shard, and the limit lowered to 2,400, the backlog rose to 2,530.
`BacklogLimitTest.aBacklogThatIsJustUnderALoweredLimitDoesNotPassIt` is expected to fail.

A shard with no orders can't tell from its own rows whether the others are empty or hold the whole new limit. Refusing is the bug above, and accepting is this one. To know, it would have to hear from every shard
after each start before it took an order, so that one shard that is down would close the shop. And during a rolling restart the leaders have different limits. No order is lost or answered wrongly, so I left it.
[Waiting for a loan](bug-burst-outruns-the-loans.md) doesn't help here: the empty shard has room of its own, and so never waits.
