# An outdated copy of an archived order was shown and changed

**Found by** a model tester, on real processes, in the first fix for [K110](bug-archive-copy-serves-nothing.md). No release had it.

**How it showed.** Each case began with a copy of the archive that was behind.

- Orders were changed, and the missing files were then copied in. A refund, a shipment and an erasure that had got 202 were undone, and payment then refunded 4,998 on a total of 3,998.
- After a restore, an order whose file was away lost its paid refund for good.
- An erasure got 202 though it had missed an order whose file was away.
- A shipment in a payment outage made an intact order read 503, and its customer's list too.

**Cause.** The fix replaced lost indexes with one that was rebuilt from the files at hand. Every reader trusts an index to be complete, and only two of them looked at the note of what was lost.
So an older copy passed for the latest, and an absent order for none. The last case came from the look-up at the providers that was meant to make up for that.

**Fix.** The rebuild, the note and the look-up are gone. A lost index keeps its place, so whatever needs it gets 503. See [the decision](../archive-only-copy.md).

**Test.** `ArchiveMoveTest.anOrderWhoseLatestCopyIsAwayIsNeitherShownNorChanged`.

**Cost.** K110 was open again, until [a second fix](../archive-provenance.md).
