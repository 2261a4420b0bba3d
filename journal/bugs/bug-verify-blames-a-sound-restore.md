# `verify` reported lost orders after a sound restore (K104)

**Found by** a model tester, on real processes.

**How it showed.** After a restore with an archive, `verify` said that an order had lost its basket, "though the backup had" a later one.

**Cause.** `verify` [dates a backup](../checkers-after-recovery.md#what-verify-knows-of-restores) by the newest order that came through whole. Recovery later learnt to take baskets from the archive, and a whole order then no longer showed that the backup had it.

| Option | Why not, or why |
|---|---|
| Skip the check if there is an archive | It would miss a true loss in most real clusters |
| Believe the cluster's count of lost orders | The cluster is what is being judged |
| Go by `archive-after` | The setting may have changed since |
| **Go by the ledgers** | Chosen. Recovery looks up every order that it brings back, and only a finished order is archived |

So with an archive, a whole order still dates the backup if nobody looked it up, if it never ended, or if its saga went on in a later timeline.

**Test.** `RestoresTest.aLaterOrderThatHasItsBasket`. Two of its histories are sound, and four have a true loss that must still be flagged.

**Cost.** With an archive, the backup is dated by its last settled order, and not by those that were in flight. A basket that is wrongly lost in that moment passes.
