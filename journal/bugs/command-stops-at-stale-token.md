# A command stopped at `stale_token`

**Found by** a model tester of late tries, by reading.

**How it showed.** If the answer that refused a replay was lost, the command repeated its key, and could fail with `stale_token` in place of a decision.

**Cause.** [A refusal stands](../refusals-that-stand.md) for a try without a token, and the command line sent none.

**Fix.** It comes back once with the answer's token, as the Java client does.

**Test.** `ApiTest.aKeyWhoseRefusalWasLostComesBackWithTheToken`, which failed without the fix.
