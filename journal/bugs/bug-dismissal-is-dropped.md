# An operator's command met a letter that it was not about

**Found by** a model tester, who showed the first case on real processes and read the other two in the code. Unit tests then showed those.

| How it showed | Cause | Fix |
|---|---|---|
| A dismissal got 202, or a job said 2 of 2, but a letter stayed and a replay sent its call | An earlier dismissal still waited for its note. Its wish was taken for this one, though it named only the earlier letter | A request waits behind a wish that lacks one of the letters, and then makes its own. A job counts the order as refused |
| A capture was dismissed while it was being sent | News of a refusal had crossed a replay, and filed a letter | An order that is `charging` can't be dismissed |
| A bulk replay of shipping's letters sent a failed capture again | A replay takes up all that an order has parked | A job refuses an order whose capture has failed, unless it takes payment's letter |

**Another option** was to add the new letter to the standing wish. Its note may already be on its way, and names its steps in its key, so a restore would forget the addition.

**What stays.** A replay of one order, also by a letter's id, is about the whole order. An undo that a replay has already sent again is not called back by dismissing its stale letter.

**Tests.** `UnseenLettersTest`.
