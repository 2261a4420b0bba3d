# A click that was meant for Cancel refunded the order

K69, found by a model tester in release 0.4.0.

**How it showed.** The pointer rested on "Cancel order", and the click came just after the order was charged. The order was refunded in full, and its goods shipped.

**Cause.** "Get a refund" took the place of Cancel, and acted on one click.

**Fix.** That button only opens a question below itself, and stays where it is. So a double click can't reach the answer either. The console already asked first.

**Test.** The browser test "clicks on the button that takes Cancel's place refund nothing".

**Cost.** One more click for a refund.
