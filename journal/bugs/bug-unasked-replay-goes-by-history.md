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
On real processes, `experiments/finds/changes-and-keys/new_token_through_a_restore.py`. It replaces K112's script, which let a hold expire and waited for `charge: failed`. That order is now charged without an operator.

**Cost.** The mark is a new field, so this replay waits for cluster version 5.

**What a restore still loses.** No provider keeps a replay's token for the nodes. If the backup is older than that replay, and the provider has no call which shows it, the order goes on from the backup with the card that it had then.
