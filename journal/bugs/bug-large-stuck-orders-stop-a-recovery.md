# Large stuck orders kept a restored shard closed

**Found by** a model tester of large stores, on real processes.

**How it showed.** 300 orders of 254 KB got stuck in an outage of payment. After a restore, the leader wrote an entry of 66 MB, which no follower could take, and stepped down. The next leader did the same: 54 elections in 120 s, with every order of the shard at 503.

**Cause.** Recovery raises the version of each parked order, and so writes it anew with its basket. `OrderRecovery.takeParked` took 256 in one transaction, whatever their size. The search for unbounded entries after K83 had taken a count for a bound.

**Fix.** A step also ends once its baskets fill a `PageRoom`. `StockChecks.stopWaiting` had the same mistake with 200 orders, and got the same bound, without a test of its own. `DroppedWork` also goes by count, but writes only keys and tokens. A job takes 16 orders at a time, which is 4 MB at most.

**Test.** `LargeOrdersTest.noEntryGrowsWithTheNumberOfStuckOrdersThatAreRestoredAndReplayed` measures every message from acceptance to replay. Its largest had 3.9 MB without the fix. With 600 orders its closing export was throttled, which we first took for a second bug. The judge repeats a 503 without a pause, so the test uses 150.
