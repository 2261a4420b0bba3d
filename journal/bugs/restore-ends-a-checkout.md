# A recovery rejected an order that waited for another card (B95)

**Found by** a model tester, who read it in the manual's limits.

**Cause.** A wait for a card that times out leaves no trace at the provider. A recovery could not tell it from one that was still open, and a rejected order must not come back. So it rejected both.

| Option | Why it was or wasn't taken |
|---|---|
| A note at each timeout | It needs no clock. But every abandoned checkout would cost a call, its rejection would wait for a provider, and adapters and both checkers would meet a new kind of note. Not built |
| **Go by the wait's end** | No wait times out early, and a later opening ends later. So while the copy's wait has time left, no history has rejected the order |

**Fix.** `RecoveredCheckouts` has that rule. The order is parked and not left waiting, since the lost history may have shown it stuck with another card. Its replay opens the wait again, and sends no card. A card that the provider never saw is dropped and costs no try.

Two traps were found by reading. A copy without the order's basket must reject it, so a second restore from a better copy must not revive it: the rule is off if the providers show a recovery that the data lacks.
And a parked order can be replayed and time out without any call, so it stays in the table by which a recovery finds waiting shoppers.

**A try too few.** A model tester found that the rule counted every answered authorization as a try. A challenge that was given up in an outage is authorized again by its replay, so an order with a try left was rejected. The rule now counts failed authorizations, since a shopper gives another card only after one.
Counting the cards that the keys name was proposed. It would count one token that was given twice as one try, and so revive a rejected order. The test is `aChallengeThatWasGivenUpInAnOutageCostsNoTry`.

**What is left.** The rule compares times of day. It takes the later of the nodes' and payment's, so one wrong clock does no harm. If most clocks go back between a wait's opening and a recovery, by more than the time since its timeout, a rejected order comes back as stuck. It is not charged unless its shopper gives another card.

**A wait that the copy lacks.** An order whose wait the lost history had opened again was rejected at the end of the copy's wait. The key of a card that a shopper gives now says when that was, and the next wait can't have opened sooner. Nor can the first have opened before the passes that let the order go to payment.
The shopper still loses the time that the provider took to fail the card. The test is `aShopperKeepsTheTimeOfAWaitThatTheCopyLacks`.

**A copy that lacks the order.** Its basket is gone, so it must end. One history has it waiting, and another has it rejected at its timeout, with the same calls. A final status must not change, so it is rejected. No record would let it go on, since no provider is given its address before the booking.

**A second recovery.** Take a copy with the waiting order, and providers that show a later recovery. If that one began from the same copy, it parked the order. If it began from an older copy, it rejected the order. The calls and the fences are the same, so this recovery must reject it.
A record would tell them apart: a note before each rejection that has tries left, by a timeout or by a recovery. It would also make the clocks needless. It is not built. Every abandoned checkout would wait for a call, a recovery would have to hold back each lost order that was declined, and the adapters and both checkers would meet a new kind of note.

**Tests.** In `WrongAfterARestoreTest`: `anOrderWhoseShopperHasATryAndTimeLeftIsNotRejected`, `itsReplayAsksTheShopperForAnotherCard`, and two that require a rejection to stand. `CheckoutTest.aCardThatARestoreLeavesUntriedIsRefusedAndCostsNoTry` replaces a test that demanded the rejection.
