# A replay's new payment token was ignored, and the old card was charged

K112, found by a model tester in release 0.4.0.

**How it showed.** Payment answered a capture with 400, and the operator replayed it with another card. The old hold was captured. With `--service-nodes`, a restore also put the old card back if payment had not heard of the replay yet.

**Cause.** The replay stored the token and sent the capture again, so the token was used only after `no_hold`. Recovery saved the tokens of dropped `OrderPlaced` events, but not those of replays. A replay that payment had parked lost its token to the next one too.

**Fix.** A new token always voids the old hold and authorizes anew. If that hold was captured after all, the void says so, and no second card is charged. Recovery carries a replay's token apart from the order's own, and never captures a hold that a replay has given up. A model tester then saw that a dropped copy of the old token could overwrite the saved new one, so the two are now merged.

**Test.** `NewPaymentTokenTest`, and `RecoveredChangesTest.aReplaysNewCardIsTheOneThatIsCharged`.

**Cost.** Three new fields that exist only during a recovery. Release 0.4.0 passes over them.
