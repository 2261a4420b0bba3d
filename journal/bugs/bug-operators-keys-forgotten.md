# An operator's idempotency key was forgotten in three ways

**Found by** two independent model testers, one of the core and one of the clients.

| How it showed | Cause |
|---|---|
| The repeat of a replay that had found nothing parked moved and charged the order, which had stuck since | The key was kept only with a listed action, and such a replay is not listed |
| After 1,000 other actions in the shard a repeated replay ran again, and a repeated cancellation got 409 | A repeat was found by reading the latest 1,000 actions |
| The repeat of a cancellation or dismissal got 409 once the order was archived | The archive was asked before the keys were |

**Fix.** `ActionKeys` keeps the latest 100,000 keys of a shard in rows of their own, and is asked first. Listing the idle replays too would have been shorter, but
they would then push real actions out of the log.

**Tests.** `OperatorActionsTest.theRepeatOfAReplayThatFoundNothingParkedMovesNothing`, and the two tests of operators' keys in `ClientKeysTest`.

**Cost.** Two small rows for each request with a key.
