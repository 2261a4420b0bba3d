# A new leader forgot that the regions had changed

**Found by** a model tester, on 0.6.0.

**How it showed.** A second region of payment was added by the manual's five steps, and a shard changed its leader before `recover`. That takes no fault, since leaders move after a start. Then 7 of 40 refunds went to the wrong region and failed. After a restore, 7 of 40 orders were charged twice.

**Cause.** A shard with one region for each provider stores no list of regions. Its first leader under the new list saw the change in its claims, and noted it only in memory. In the same entry it added the new claims and stored the new list.
For a shard that went on calling region 0 as well, the next leader found both as it expected. So the recovery kept no former region.

**Fix.** When the claims show a change, the row stores the regions from before it as its list. Every leader then sees the change, until a recovery stores the new list. This needs no new field, so a leader of 0.6.0 sees it too.

**Test.** `RegionChangeTest.aNewLeaderBeforeTheRecoveryStillKnowsThatASecondRegionWasAdded`.

**Cost.** None. A cluster that has met this is mended by `recover --search-all-regions`.
