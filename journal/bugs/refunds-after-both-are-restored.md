# A debt was lost, and another paid twice, after a restore of the nodes and the adapter

**Found by** a model tester, on real processes.

**How it showed.** The nodes and the Stripe adapter's database went back to one moment. An order whose only refund had failed since came back with no refund and no debt. Another order's debt had been paid by a retry, was listed again, and was paid twice.

**Causes.** The adapter looked for lost refunds only if the charge showed a refunded amount, in which a failed refund does not count. And only the refund's note, which both had lost, said which debt and which lines it paid.

**Fix.** The adapter also looks if its list of returned and lost refunds names the order. It keeps the note's memo in the refund's metadata at Stripe, with a checksum, and puts the note back along with the refund.
Listing the refunds of every captured order would have cost a request for each, and would have kept a key that may not read refunds from any recovery.

**Tests.** `RestoredDatabaseTest.aLostRefundThatHasFailedComesBack` and `aLostRefundComesBackWithItsNotesMemoUnlessThatWasEdited`. The tester's script is `refunds_after_both_are_restored.py`.

**Cost.** Each refund has one to 17 more fields of metadata, and takes one more query. Refunds that an earlier release of the adapter has made still come back without their notes.
