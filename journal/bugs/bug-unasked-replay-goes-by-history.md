# The replay that needs no operator was skipped, or charged a card that had been replaced

**Found by** seed 9275340 at 333bd8f4. A model that read the code for it found the second half.

**How it showed.** An operator replayed a confirmed order's dead letter. Its capture then found the hold expired, and the order read `charge: failed` until a second replay.
The other way round, an operator gave a failed capture a new card, and all nodes were restored to before that failure. The capture found no hold, and the old card was authorized and charged unasked.

**Cause.** [That replay](bug-06-shipped-unpaid.md#without-an-operator-k17) was made unless the order's history had a replay since its confirmation. The history has replays that make no hold, and a restore takes replays out of it.

**Fix.** The order has a mark that the hold on which it was confirmed has been given up. That replay sets it, as does the news of a renewed hold, and a recovery that finds a confirmed order's void at the provider.
An order with the mark, or whose capture has ever failed, waits for an operator.

| Other option | Why not |
|---|---|
| Have recovery add the lost replay to the history | A second recovery takes a history that ends so for a replay that still owes its hold |
| Have payment word the second lapse otherwise | Recovery replaces payment's state |
| Drop the token when a replay was lost | An ordinary replay could then not pay for the order |

**Tests.** `UnseenLettersTest.anOperatorsReplayOfAnotherLetterDoesNotUseUpTheOneThatNeedsNoOperator` and `RecoveredChangesTest.theOldCardIsNotChargedUnaskedAfterALostReplay`. The seed passes at its commit with this change.
On real processes, `experiments/finds/changes-and-keys/new_token_through_a_restore.py` (at commit 185d7e7a). It replaces K112's script, which let a hold expire and waited for `charge: failed`. That order is now charged without an operator.

**Cost.** The mark is a new field, so this replay waits for cluster version 5.

## What a restore still loses

No provider keeps a replay's token for the nodes. If the backup is older than that replay, and the provider has no call which shows it, the order goes on from the backup with the card that it had then.
A model tester showed that with `holds-and-claims/traceless_replay.py`. It takes a capture that was refused without a verdict, since recovery leaves one that found no hold to an operator.
The old hold is then captured, or the old card is authorized again if that hold has expired.

No rule of recovery can mend this. The backup and the provider's calls are the same as those of an order whose capture only waited through an outage, and that one must be charged.
Marking every recovered hold as replaced would stop the second authorization but not the capture, and would leave the expired holds of every restore unpaid.

**Fix.** A replay with a new card gets its 202 only once the charge has ended, as `charged` or `failed`. Until then it waits for 2 s and gets 503, like a dismissal without its note, and a repeat under its key only waits.
The replay's own calls are the provider's trace. A note of its own would have needed a new stored wish. The news of the new hold would come one call sooner, but leaves no mark that tells it from an earlier one.

**Tests.** `RecoveredChangesTest.theOldCardIsNotChargedAfterALostReplayThatLeftNoTrace`, and `NewPaymentTokenTest.theReplayIsAnsweredOnceTheChargeHasEndedAndItsRepeatsOnlyWait`.

**Cost.** Such a replay gets 503 while payment is down, or takes over 2 s for its three calls. The command repeats it for 15 s.

**What is left.** A restore can still lose a replay that has only had 503, and then charges the old card. The script shows that. The same goes for one that ended as `failed` because the provider never took its void.
