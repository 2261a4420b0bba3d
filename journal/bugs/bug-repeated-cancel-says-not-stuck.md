# A cancellation that was carried out was reported as refused

**Found by** an independent model tester of the operator's tools.

**How it showed.** `dead-letters cancel ID` got no decision, sent the request again, and exited 1 with `not_stuck`. The order was cancelled.

**Cause.** Only bulk jobs read the `Idempotency-Key`.

**Fix.** The shard keeps a digest of the key (bug-operators-keys-forgotten.md). Answering 202 to any cancellation of a cancelled order was simpler, but would have changed a documented 409, and does nothing for a dismissal.

**Test.** `OperatorActionsTest`.
