# The manual gave `payment.captured` a field that it lacks

**Found by** a model tester, on a real broker. It is K106, and is fixed in the manual.

The event has `payment_reference`, and never had `tracking_number`. Commit 7d2b6051 had merged its row of the table with that of `order.confirmed`. They are two rows again. No code changed, so there is no new test.
