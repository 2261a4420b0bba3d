# A recovered shard withheld lists for long, and new orders too

**Found by** seed 9243008 at c294639e, and the second part by a model reader.

**How it showed.** Twenty seconds after a recovery, a list still got 503 from every node. The first guess was that the search for lost orders had stopped. A trace showed it running, with one file left.

**Cause.** The search took two pieces of work on the store for each file, and checked the home on both sides of each. A power cut had also made it start over.

Separately, after `--forget-lost-orders` the shard meant to withhold its 404s until that search ended. `NOT_FOUND` is the default of its enum, so every reply counted as one, and new orders got 503 too.

**Fix.** One piece of work now takes up to 16 small files. Only true 404s, lists and the orders in doubt are withheld.

**Test.** In `ArchiveGapTest`: `aRecoveredShardWaitsForASlowArchiveFarLessThanOnceAFile` and `newOrdersAreAcceptedWhileARecoveryWithoutTheProvidersListsWaitsForTheArchive`. The seed passes at that commit with the first change alone.

**What stays.** The search still takes as long as reading the lost history's files, and a new leader starts it over.
