# A look-up cancelled a running approval, and the card got a second hold

**Found by** a model tester, with approvals of 15 s (K95). Another found it with no time-out, by stopping an adapter or killing a node.

**How it showed.** One slow order put three holds on its card, with no replay. After a stop or a kill, 5 to 10 of 300 orders had two.

**Cause.** An intent reads as unconfirmed while its confirmation runs. The look-up took that for no effect and cancelled it, which released the hold that arrived meanwhile. The node then went on to its next key.

**Fix.** A look-up confirms the intent again, as it finishes a capture. It cancels only one that Stripe refuses to confirm. A void still cancels without confirming. The slow order now has one hold, and none of 300 has two in either run.
[The options, and what this assumes of Stripe](../stripe-errors.md).

**Tests.** `StripeAdapterTest.aConfirmationThatIsStillRunningAtItsLookUpKeepsItsHold`. Two tests had demanded the cancellation. Each is now a pair, with the old demand made of a void:
`aConfirmationInDoubtIsFinishedByItsLookUp` and `aConfirmationInDoubtThatIsVoidedCanNeverHold`, and `aCallThatALookUpOvertakesHoldsOnlyWhatThatLookUpReported` and `aCallThatAVoidOvertakesHoldsNothing`.

**What the fix broke.** A model tester had every confirmation of one card get 500. Its look-up then failed for good, and kept a restored shard closed. Such an intent is now cancelled too, as `aKeyIsClosedThoughEveryConfirmationOfItsCardFails` shows.
A confirmation that is never answered at all still keeps its key open.

**Cost.** If a confirmation never reached Stripe and its order is cancelled meanwhile, the look-up can make the hold that the void then releases.
