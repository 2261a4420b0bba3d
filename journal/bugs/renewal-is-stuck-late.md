# A replay that waited for a void read `stuck` too late

**Found by** a model tester, on real processes.

**How it showed.** Replays and renewals that had to void an old hold while payment was down read `stuck` up to a round of back-off after their budget.

**Cause.** While voids are down for everyone, most get no turn, and a timer ends their budget. It was set to the next attempt, even if that lay beyond the budget.

**Fix.** The timer uses the same wait as the void's own tries, which ends with the budget. It costs nothing.

That alone passed its test, and left the tester's script failing at 38 s. With few orders, voids never count as down, but after 16 failures in a row their retries get a turn only now and then. The timer now counts that too, for a void that has itself failed.

**Tests.** `HeldUpWaitsTest.renewalsThatWaitForTheirVoidsAreStuckAtTheEndOfTheirBudget` and `soAreReplaysWhoseOwnVoidsHaveFailed`. The script is `renewal_in_an_outage.py` in `experiments/finds/0.7.0/record`.
