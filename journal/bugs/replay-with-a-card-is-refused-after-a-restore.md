# The repeat of a replay with a new card was refused after a restore

**Found by** a model tester, on real processes.

**How it showed.** A failed capture was replayed with a new card, which got 202 and was charged. After a restore to before that replay, its repeat got 409 `capture_not_failed`.

**Cause.** The replay's idempotency key was lost with the history, and the recovery found the order charged.

**Fix.** The key of an authorization names a card that replaces another. From cluster version 7, a recovery keeps those names on the confirmed order. A replay with an idempotency key and one of those cards is then taken for a repeat, unless the capture is parked, since it may then be meant anew.

**Cost.** A few bytes in such an order, which an erasure removes. A new key with the same card gets 202 too, and changes nothing.

**Test.** `WrongAfterARestoreTest.theRepeatOfAReplayWithANewCardIsTakenThoughARestoreHasLostItsKey`. The tester's script is `replay_with_a_card_after_a_restore.py`.
