# A declined new card and a restore rejected a confirmed order

Found by a model tester in the fix of K112.

**How it showed.** A capture got 400, and the replay's new card was declined. After a restore the order read `rejected`, and was unbooked.

**Cause.** A 400 leaves no record, and the replay no longer captured first. So the ledger looked like that of an open order whose renewal was declined.

**Fix.** A confirmed order's void says so in its key, as in `void-confirmed-try1`. Letting a booking beat a decline would not do, since an open order can have both, and is then told `rejected`.

**Test.** `RecoveredChangesTest.aNewCardThatIsDeclinedRejectsNoConfirmedOrder`.

**Cost.** None. Release 0.4.0 takes such a void for an ordinary one.
