# A dismissal that met poison was dropped, and the replay charged the card

**Found by** an independent model tester of the core, on real processes.

**How it showed.** A failed capture was dismissed while payment's handler threw on that customer. After the fix was deployed, the replay of `processing_error` authorized again and captured.

**Cause.** A replay stood in for every earlier command that the step had parked, a dismissal too. Intake also cleared `dismissed`.

**Fix.** Intake sends the dismissal again, and a step carries out a parked dismissal in the replay's place. **Test.** `RenewalTest.norOneWhoseDismissalPaymentCouldNotHandle`. **Cost.** None.
