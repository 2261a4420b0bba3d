# A backlog of large orders crawled although no sale was on

**Found by** `BasketsInFlightTest.slowCapturesHoldABoundedNumberOfBaskets`, before the change that caused it was released. It had 10.7 MB of captures in flight, where it asks for at least 16 MiB.

**The cause.** A strained node had just been made to give its backlog only 100 calls a second, however few new orders it takes. Checkpoints that fall behind count as strain too, and by the code that is what orders of 64 KB do. So the backlog gave way although nobody was buying.

**The fix.** That lower floor holds only while new calls overtake the backlog, at one a second or more. Otherwise the floor is the usual 1,000.

**It costs** this: a shard that turns away every new order for several seconds gets the usual floor again. That was not measured on real processes.

**The test** is that one, unchanged. `CatchUpTest.ordersThatAreTurnedAwayMakeNoRoomForTheBacklog` still demands the lower floor beside a sale.
