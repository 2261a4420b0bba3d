# One replay could authorize a card twice

**Found by** seeds 703782, 501211 and 2101019. The last row was found by reading.

**How it showed.** After a restart or restore of all nodes, one replay made a hold, and another once the first had ended. The card was charged once at most.

| Cause | Fix |
|---|---|
| After a cold start intake lets a replay renew the hold that payment reports, since that may be an old one which payment has adopted. It could not tell it from a new one that had ended already | Payment remembers whether it adopted the hold, and refuses to renew one that this replay made. The order is stuck, as it is with no restart |
| A bulk job that was in the copy ran again after the restore, and its renewal passed for one that was asked for since | A job knows the incarnation in which it began. An older one's renewal takes whatever hold was made for it |
| The same for a replay's event that payment had not read in the copy | The same, for an event that is old |
| A replayed capture that was in the copy found the hold that its replay had made since, and that had ended | A capture that is aimed at a forgotten hold counts it as its replay's |

Seed 501211 no longer plays the same story. The second row fits what was noted of it.

**Wrong guess.** Having payment's news say whether it made the hold. Stock's news can overtake that, so only payment can refuse.

**Tests.** `OneHoldAReplayTest`. Each row has a case that failed before.

**Cost.** Such an order needs a second replay. One more field in payment's row, and one in a job.
