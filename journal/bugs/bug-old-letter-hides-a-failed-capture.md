# An old dead letter hid a failed capture

**Found by** a model tester (B35).

**How it showed.** The only letter of an order with `charge: failed` told of a note that had long been stored. It could not be dismissed, and its advice would have charged the card.

**Cause.** A step has one letter, which kept its first reason and text. Nothing recorded that this one stood for no parked work.

**Fix.** Such a letter is marked as a warning. It goes when its call is answered, gives way to any other letter of the step, and stops no renewal or dismissal. The letter of forward work also replaces any other, so that a replay by reason finds the order.

**Tests.** `OutcomesTest`.

**Cost.** The mark needs cluster version 7, so letters from before keep the old behaviour.
