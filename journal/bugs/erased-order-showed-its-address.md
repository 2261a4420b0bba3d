# An erased order showed its address again, even after a second erasure

**Found by** a model tester (B24).

**How it showed.** An archived order of cluster version 6 came back in a restore to before the raise, and its customer was erased under 0.5.0. After the next upgrade, the order showed its amended address, its private metadata and the note of its pass. A repeat of the erasure got 202 and changed nothing.

**Cause.** Release 0.5.0 keeps the fields that it doesn't know, and sets the flag `erased`. The erasure, the archive's sweep and the view of an archived order each took that flag as proof.

**Fix.** The flag now only says that the data must go. Reading a row that has it drops the data, so no answer can show it. A repeat and the archive's sweep compare the row with what an erasure would leave, and rewrite it if the two differ. That also covers any field which a later version adds.

**Test.** `HalfErasedOrdersTest`.

**Cost.** A repeat decodes each of the customer's erased rows once more.

**What is left.** While 0.5.0 runs, those fields stay in the files. After the upgrade the archive's sweeps remove them unasked, but a row on the nodes keeps them until a repeat, or until it has been archived.
