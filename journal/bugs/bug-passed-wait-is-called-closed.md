# A pass got `wait_closed` though it had taken effect

**Found by** a model tester (B27).

**How it showed.** The repeat of a pass, by a storefront or by a node after a change of leader, got 409 once the order had been cancelled.

**Cause.** The answer was guessed from the order's status. A test demanded that, and `verify` took any 409 for an order that ended cancelled.

**Fix.** The answer goes by the wait's own state, so a passed wait gets 202 for good.

**Tests.** `WaitsTest.aPassThatHasTakenEffectIsNotRefusedForACancellationBehindIt`, P32 of `verify`, and D26 of the outside check.

**Cost.** A 202 can now show a cancelled order.
