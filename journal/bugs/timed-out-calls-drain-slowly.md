# Calls that had timed out drained at about 30 orders a second

**Found by** a fleet of eighteen machines, whose simulated warehouse had been starved of CPU for minutes. After the sale, an idle node drained 41,000 orders at that rate beside a healthy warehouse, and `verify` failed on P14.

**A wrong guess** was a mark of strain that never cleared. In that build a strained node without new orders still had 1,000 calls a second.

**Cause.** Retries get ten calls a second, and three more for each one that is answered. But the retry of a call in doubt only closes its key, which earned nothing. Its next key goes as a second try, whose answer earned a fifth.
With no new orders, each operation thus stayed at 12 retries a second however well they went. That fits the node's figures, but the fleet was not played again. Release 0.6.0 has the same rule.

**Fix.** For each retry that closed a key, the next answer to a second try counts as a retry's.

**Test.** `RetryShareTest` counted 244 retries in 20 s, and now counts over 20,000. Calls whose next keys fail too stay at ten a second.
