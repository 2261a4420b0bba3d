# Emptied fences hid a split from recovery

**Found by** a model tester, on real processes.

**How it showed.** Payment's fences were emptied, as the manual demands after a restore of the adapter, and the nodes were restored to before a split. The child's 10 orders came back
with no total and no key, and each key was charged again.

**Cause.** Recovery learnt a forgotten child's name at a region only from that region's fences. It then brought orders back without keys, and asked nobody.

**Fix.** A child that any region names is fenced and listed at all of them, which works with any adapter. The simulators and `larkspur.adapter` also list callers that have calls and no fence,
which covers both providers' tables being emptied. An order that would still come back without its key stops the recovery until `--forget-lost-orders` is given. All 20 orders are now right.

**Tests.** `RecoveryTest.theOrdersOfAForgottenSplitComeBackThoughProvidersHaveLostTheirFences` and `aLostOrderWhoseKeyNoListGivesStopsTheRecoveryUntilOneDoes`, and `FenceTableTest`.
Two planted bugs now meet that stop, so the simulated operator overrides it for them, and the judges must still find the harm.

**Cost.** One step through an index for each caller in a list of fences.

**With adapters of 0.4.0.** If both tables were emptied, and neither adapter lists such callers, the child stayed hidden. Such adapters don't name the restored shard either, so a restored shard that no adapter names now stops
its recovery until one does, or until `--forget-lost-orders` is given. That also stops a shard that had never made a call. `DuplicatesTest.aRestoreWaitsForAnAdapterThatListsCallersWithoutFences` shows it.
