# One refund with no outcome blocked a recovery

**Found by** a model tester, on real processes with the Stripe adapter.

**How it showed.** If Stripe kept refusing one refund, the whole shard stayed closed. If it held the refund as pending, that order, its customer's list and every export got 503.

**Cause.** Recovery had to close every unanswered key, and took one key's 503 for an outage.

**Fix.** No ruling depends on a refund. So a refund whose key can't be closed comes back as pending, with that key in doubt, and payment goes on closing it as after any time-out.
For any other key the shard opens after 30 s in which plain look-ups work, and withholds only that order. The reason names the key.

**Test.** `UnclosedKeyTest`.

**Cost.** One more look-up for such a refund.
