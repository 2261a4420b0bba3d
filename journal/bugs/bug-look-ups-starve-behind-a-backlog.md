# Look-ups starved behind a throttled backlog

**Found by** a model that followed an independent model tester's lead: orders read `warehouse_unavailable` for minutes after a restart of all nodes, with a healthy warehouse and payment answering 429.

**How it showed.** Those orders waited for intake's look-up at payment, and kept their last reason. With payment at 15 calls a second and a backlog, 88 of 150 stuck orders had not been looked up after about 80 s, on real processes.

**Cause.** The gate keeps a turn only for a caller that asks again within 15 ms. Queued calls ask every 5 ms, and `LookUpQueue` asked ten times a second.

**Fix.** It asks as often as they do, unless the provider is down. All 150 were then looked up within a minute. That was not enough in simulation: it shared its turns with the look-ups of the steps, which could always ask first. It now has a lane of its own. In one real run of that build 4 of the 150 were left after about 80 s, and falling.

**Test.** `RestartInOutageTest.stuckOrdersAreLookedUpWhileABacklogTakesAllOfPaymentsCapacity`. None of its 20 orders was looked up before.

**Cost.** The backlog drains more slowly while look-ups take their share.
