# The letter of a shipment's note barred the dismissal of a capture

Found by a model tester in the fix of K125.

**How it showed.** The dismissal got 409. Only a replay cleared the letter, and that would have charged the card.

**Cause.** A dismissal needed all of the order's letters to be refusals.

**Fix.** A confirmed order's letter from shipping neither bars a dismissal nor goes with it.

**Test.** `ShipmentsTest.theLetterOfARefusedNoteDoesNotBarTheDismissalOfACapture`.

**Cost.** None.
