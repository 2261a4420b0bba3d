# Which edges of a restore are beyond any system

## The problem

Waits, checkouts, amendments and claims each added an exception for restores to [the guarantees](../docs/guarantees.md#where-the-promises-end). An exception is fair only if its data was nowhere but in the history that the restore lost. We went through each of them, and asked what a provider could have kept.

| Exception | Verdict | What is left, and its test |
|---|---|---|
| An open challenge was rejected | A bug. The records could tell, at no cost. [It is fixed](bugs/bug-restore-invents-a-decline.md) | The order is parked like any other. `CheckoutTest.aRestoreVoidsAnOpenChallengeAndParksItsOrderOrCancelsALostOne` |
| A shopper's new card was lost | In part a bug, since recovery also dropped a card that the copy had. That is fixed | A card from after the copy is lost. No note may hold a token, and no look-up gives one back. The old card is never used. `CheckoutTest.aCardThatWasReplacedAfterTheCopyIsNotUsedToRenewTheHold` and `aReplayAfterARestoreUsesTheShoppersLastCardOrNone` |
| An operator's new card was lost, which no page said | A bug. The order read `failed` and stayed out of the bulk replay, but its own replay went back to the old card without a word. That card's key now names it too | If the provider never saw the new card, nothing tells of it, and a plain replay uses the old one. The order is parked until then. `RecoveredChangesTest.noReplayGoesBackToACardThatALostReplayHadReplaced` and `theOldCardIsNotChargedAfterALostReplayThatLeftNoTrace` |
| Lost orders' claims were forgotten | A bug. [The booking's memo has them now](lines-and-claims.md#claims) | A shard took orders before recovery had decided its lost ones, since we thought that closing the gap would hold up all new orders. [It is closed now](bugs/claim-passed-during-a-recovery.md). `ClaimsTest.aLostOrderThatARecoveryConfirmsKeepsItsUnits` shows the count afterwards |
| A new address is lost | It stays. The only other place would be a note, and no erasure reaches a note | A pass takes effect only once its note is stored, and the note says that the address changed. So the order is cancelled, and never goes to the old address. `AmendmentsTest.anAmendmentOutlastsARestore` |
| A wait for another card is ended | It stays, but by choice and not by proof. A note at each timeout would let a recovery reopen the others. It costs a call, and makes those rejections wait for payment | The order is rejected with a true decline, and nothing is charged. `CheckoutTest.aRestoreDoesNotReopenAWaitForACardThatHadTimedOut` |

## What no test shows

- The claims of a lost order that only the archive brings back, after both providers have deleted its calls.
- If the nodes are restored and the adapter's database has also lost a pass's note, the amendment is lost without a trace, and a passed or timed-out wait then books the old address. That breaks the assumption that providers keep their notes.

## Two restores, and an order that has only waited

Seeds 394010055830, 394010055838 and 394010055866 restored an early copy, whose recovery parked a waiting order, and then a later copy of the first history. By that copy the order had only waited, so it read `pending` again and went on with no replay.
No call tells of a parking. But the providers' fences tell that a timeline has been which the data never had. Such a recovery now parks every waiting order, at the price of a look-up and a replay for each.
We did not go by the distance between the copy's timeline and the new one, since a recovery that starts over skips timelines too. `WaitsTest.aWaitingOrderThatOneRestoreHasParkedIsNotPendingAfterAnother` plays it.
