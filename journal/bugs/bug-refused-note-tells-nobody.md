# A note that got 400 was tried for ever, and nobody was told

K125, found by a model tester in release 0.4.0.

**How it showed.** After 90 s a refund and a shipment still got 503, and `status` showed nothing wrong.

**Cause.** A note is never parked, since its wish is never withdrawn. But parking was the only way to a dead letter.

**Fix.** A note that is still turned down after 30 s files a dead letter, and goes on being tried. A replay clears the letter. It does not clear itself, since a step has only one letter for an order, which may by then stand for a parked call too.

**Test.** `WaitingNotesTest.aNoteThatIsCalledInvalidGetsADeadLetterAndIsStillTried`.

**Cost.** None.
