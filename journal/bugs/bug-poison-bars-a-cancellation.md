# An order on whose events intake threw could not be cancelled

K41, known since release 0.4.0 from a test that was expected to fail.

**How it showed.** The cancellation got 503 until the handler was mended.

**Cause.** Intake hears of the provider's note by an event, whose handler threw like the others.

**Fix.** When that event would be parked, intake carries the cancellation out by the event's type alone. As in release 0.3.0, this needs only that the order's own row can be read and written.

**Test.** `CancelAndRefundTest.anOrderOnWhoseEventsIntakeThrowsCanBeCancelled`.

**Cost.** Such a cancellation waits for the event's three tries.
