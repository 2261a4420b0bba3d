# Stock of 0.4.0 was sent an event that it can't take

**Found by** a model tester, on real processes. It came with the fix of K53.

**How it showed.** With `--service-nodes`, intake's nodes were upgraded while stock's still ran 0.4.0. All 18 orders that were cancelled then got a dead letter.

**Cause.** Stock now subscribes to `OrderCancelled`. A relay chose a subscriber's events by its own release's code, and 0.4.0 throws on an event that it has no reaction to.

**Fix.** A service says what it may be sent at a cluster version (`Service.reactsTo`), and a relay to another group keeps to that. So with `--service-nodes`, K53's fix waits for version 5.

**Test.** `SagaTest.aSubscriberIsSentNothingThatItsEarlierReleaseDidNotReactTo`, `CancellationTest.stockIsNotSentTheCancellationWhileItMayRunRelease040`, and the tester's `cancel_beside_old_stock.py`.
