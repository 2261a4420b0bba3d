# A read waited two seconds for a provider that was known to be down

**Found by** the outside check, as D11 in `lending`.

**How it showed.** All nodes had restarted in an outage of payment. The first read or repeated key of each older order then took 2 s.

**Cause.** The answer waits for the order's look-up. The warehouse was asked by itself only once that had gone unanswered for 1.5 s, although it had failed at once.

**Fix.** `PartialLookUps` doesn't wait while the last whole look-up has failed, or a gate holds look-ups back.

**Test.** `RestartInOutageTest.aReadDoesNotWaitForAProviderThatIsKnownToBeDown`.

**Cost.** While some orders' look-ups fail, a few others are asked of each provider as well as of both.
