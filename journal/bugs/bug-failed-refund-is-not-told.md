# The shopper was not told that a refund had failed

A part of K100, found by a model tester in release 0.4.0.

**How it showed.** The button vanished, and the card said only "You were charged". After a slow refund, the shop's doubt stayed below "has been refunded".

**Cause.** The wording covered only pending and paid refunds, and the doubt was never withdrawn.

**Fix.** The card says so if its latest refund has failed. The doubt goes once the order shows the change.

**Test.** "a refund that failed is told" in `logic.test.js`.

**Cost.** None.
