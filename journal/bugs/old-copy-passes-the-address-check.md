# An old copy of an adapter's database passed the check of a new address

**Found by** a model tester, on 0.6.0.

**How it showed.** `settings payment-url=` took an address whose database had 40 of the 42 calls. The next call made that adapter drop all fences, and no order was charged any more.

**Cause.** The check compared the position of one shard, which had been idle since the copy.

**Fix.** It lists every shard's callers at both addresses, and compares each. It asks for one founding shard's family at a time, so that no answer grows with the cluster.

**Test.** `AddressCheckTest.aCopyThatLacksOnlyAnotherShardsCallsIsRefused`. It calls the comparison with its new arguments, so it can't run on the old code. The tester's script shows the fault there.

**Cost.** The command makes two requests for each founding shard, where it made two in all.

**With the present address down.** A tester then stopped the present adapter first, as is usual in a move, and the copy passed. A failure there was taken for an empty list, since that address may be gone for good.
The shards' leaders already keep the highest position that got a verdict, for the header `Answered`. Their reports now have it, and the check falls back on those. That waits for every node's report. A shard without a leader, or a call from the last second before a change of leader, is missed, and the adapter then finds the loss at the next call as before.
The test is `ProviderAddressTest.anOldCopyIsRefusedThoughThePresentAddressIsDown`.
