# `/v1/actions` did not list `recover`

**Found by** a model tester of the operator's tools.

**Cause.** Nothing recorded it.

**Fix.** From cluster version 5, a shard records a recovery where it stops its bulk jobs, so a `recover` that finds nothing to do is not listed. The list shows all shards' records of one timeline as one action.

**Test.** `OperatorActionsTest.aRecoveryIsListed`.
