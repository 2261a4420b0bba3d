# Recovery cancelled orders that were paid for and shipped (B5)

**Found by** a model tester.

**How it showed.** The nodes and the Stripe adapter's database were restored to the same time. Of three orders that had been charged and dispatched since, one read `cancelled`, one `uncharged`, and one `failed` with the total from before its amendment. A paid refund was gone.

**Cause.** The ruling never looked at a dispatch. The adapter put back only authorizations, and the manual left the rest to an operator, with no tool or format.

**Fix.** A dispatch or a refund proves that the order was paid for. The adapter marks each of its captures at Stripe, and puts back a marked capture with its amount, and each refund that has `larkspur_refund`. A total that payment shows to be lower than the order's comes from a lost amendment, so the order takes that total and keeps no address. The keys of amended calls say `amended`, so an unpaid order whose new total is unknown is cancelled, and not charged the old one.
Each intent carries its call's position, so that the adapter lists a lost authorization again, and its order comes back. A finished order is on no list, so after such a restore it is looked up before its next refund or shipment.

**Tests.** `DisagreeingAdapterTest.aDispatchProvesACaptureThatPaymentHasLost` and `aWaitingOrderThatNoListNamesIsLookedUpAndShowsTheTotalThatWasCaptured`, and `RestoredDatabaseTest.aLookUpShowsALostCaptureWithItsAmountAndItsRefunds` `aLookUpTellsAnOrdersOwnCaptureFromOneByHand` and `aLostAuthorizationIsListedForItsCallerAgainAndHidesNoLoss`.

**Cost.** A recovery's look-up reads the order's PaymentIntent, and its refunds if it has any. Each authorization and each reading of Stripe's list make one more query.

**What the fix broke.** A model tester restored only the Stripe adapter's database, to before a confirmed order's failed capture and the declined card of its replay. The order became `rejected`. The adapter put the decline back, but a failed capture leaves nothing at Stripe, and a void that is put back lacks the mark of a confirmed order's void. So the ruling took the stored confirmation for a write that the cluster had dropped.
Now a decline overrules a stored confirmation only if the records show that it was dropped: the nodes have voided the latest hold with an unmarked key, and the stored order has had no failed capture. Letting a stored confirmation always win would have been shorter, but would confirm an order whose shopper was told of its rejection. The rule costs no call. `RulingTest.aDeclineDoesNotRejectAConfirmedOrderWhoseCaptureAndVoidAreLost` and `aDeclineAfterAnOpenOrdersVoidOverrulesAStoredConfirmationUnlessItsCaptureHasFailed` show it.

**The second round.** Three more cases needed a restore of the nodes and of an adapter.

- The decline of a replay still rejected the order, since nothing showed its confirmation. The keys of a confirmed order's authorizations now say so, as those of its voids do, and Stripe keeps that key. The test is `ConfirmedKeysTest`.
- A shipped order showed its old address. A lost amendment is now suspected of a dispatched order too. So such an order shows no address even if its pass had changed nothing, since no record says which. Marking the dispatch's key would not help, as an adapter that finds a lost dispatch may not have its key. The test is `DisagreeingAdapterTest.aShippedOrderWhoseNewAddressIsLostDoesNotShowItsOldOne`.
- A finished order lacked a refund. The Stripe adapter now follows Stripe's list of refunds, and [names the orders](../asking-the-provider.md#refunds-that-no-list-names) whose refunds it lacks. The tests are `RestoredDatabaseTest.anOrderIsNamedToARecoveryOnlyIfItsRefundIsLost` and `DisagreeingAdapterTest.aRefundThatBothHaveLostShowsAtOnceIfTheAdapterNamesItsOrder`.

**What is left.** If the notes have an order's first amendment and lack a later one, only payment's amounts reveal that. With an adapter that names no such orders, a finished order shows a lost refund only once it has been looked up.
