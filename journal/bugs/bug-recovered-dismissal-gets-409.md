# The repeat of a recovered dismissal got 409

Found by a model tester beside the fix of K111. Release 0.4.0 has it too.

**How it showed.** A dismissal got 202, and the cluster was restored to before it. Recovery brought it back, and its repeat got `not_dismissible`.

**Cause.** A dismissal's note does not hold its key.

**Fix.** In a shard that has been recovered, a dismissal with a key is answered as a repeat if its order has been dismissed and has no dead letter.

**Test.** `RecoveredChangesTest.theRepeatOfADismissalWhoseKeyWasLostIsAccepted`.

**Cost.** There a new key gets that 202 too. It changes nothing.
