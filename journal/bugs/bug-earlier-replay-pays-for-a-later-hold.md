# An earlier replay paid for a later hold

K129, found by a model tester in release 0.4.0.

**How it showed.** An order was replayed after an outage of the warehouse, on its first hold. Its capture got `no_hold`, and the card was authorized and charged again at once.

**Cause.** Each replay may make one hold, and this one had not used its own.

**Fix.** The confirmation ends that right.

**Test.** `NewPaymentTokenTest.aReplayFromBeforeTheConfirmationPaysForNoLaterHold`.

**Cost.** Such an order reads `charge: failed` until it is replayed, as any other does.
