# A late try with a token was charged after a restore

**Found by** a model tester, on real processes (K70).

**How it showed.** A try with `Fencing-Token: 0` was held up, and its resend got `backlog_full`. The cluster was restored to a time before that, and the held try was then accepted and charged.

**Cause.** The fence's rows went back with the rest. The restored shard would also have issued the lost time's tokens again.

**Fix.** Each timeline has its own range of tokens, and a caller's token from an earlier one is stale. Recovery takes the timeline from the providers, so a second restore of the same backup gets another range.

**Tests.** `LateRequestTest.aTryWithATokenMakesNoOrderAfterARefusalAndARestore` and `RefusalsTest.noTokenOfALostTimelinePassesForALaterOne`. The tester's script passes.

**Still open** for a try [without a token](../refusals-that-stand.md#what-is-left).
