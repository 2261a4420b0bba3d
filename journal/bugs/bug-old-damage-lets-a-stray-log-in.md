# Old damage in a stray log turned off the check of that log

**Found by** reading, after [the same mistake](bug-old-damage-turns-the-mark-off.md) in the commit's mark, and then shown on real processes.

**How it showed.** Two nodes each had a bad bit in their logs, and ran on. The logs were copied, and both nodes later started on the copies, as under mount points. Six charged orders read 404.

**Cause.** Damage may have taken [the log's number](bug-log-of-another-history.md), so a log with any damage in its last segment passed. But that damage is found again at every start, though the number has been written since.

**Fix.** A log gets the benefit of the doubt only if damage follows its last number. Both nodes now refuse to start, and have every order on their true logs.

**Test.** `DamagedCopiesTest.oneNodeDoesNotStartOnAnOldLogThatWasDamagedBeforeItWasCopied`. It cost nothing.
