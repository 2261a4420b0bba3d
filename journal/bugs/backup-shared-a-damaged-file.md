# The backup shared a file that it knew to be damaged

**Found by** a model tester, in release 0.6.0.

**How it showed.** Both copies of a part of a sealed file were damaged. The node logged that, went on sharing the part, and a minute later deleted the base that could do without it. A restore then lost the baskets of all 1,550 orders.

**Cause.** The check before a deletion only complained of damage, and it read only the parts that the base had added. So the next base, which shared the part, passed.

**Fix.** The check reads every part that some older base does without. Damage in a part that the current base needs starts a base that shares nothing, as it does when the sampling finds it. The rule keeps no state, so any later leader comes to the same result.

**Tests.** `ChainUpkeepTest.aDamagedFileThatIsSharedCallsForANewBaseAndKeepsTheBaseThatLacksIt`.

**Cost.** Each deletion reads the older bases' manifests. While damage holds a deletion back, each try reads more parts.
