# A refused capture hides its order in a second restore

**Found by** a model tester, on real processes with a fake Stripe.

**How it showed.** An order was accepted after the clocks had been set back, and was confirmed after a restore. Stripe refused its capture. After a second restore, the order and its customer's list got 503 until the refusals ended. It was then charged once.

**Cause.** Two fixes of the same hour met. One [spells an order's time in a key](../what-no-provider-witnesses.md) whenever the request has the digest of the client's key. That is also so for a capture that recovery makes, whose key then ends like `-capture-t1-at1799501755372-try1`.
The other [lets a capture's key stay open](refused-refund-is-never-parked.md), and knows it by `Ledger.CAPTURE_OR_VOID`, which allows no `-at`.

**A wrong guess.** We expected one restore to be enough. But a capture from before any recovery has no time in its key.

**Fix.** The pattern now allows the time.

**Test.** `UnclosedKeyTest.aRefusedCaptureDoesNotHideItsOrderInASecondRestoreThoughTheClocksWereSetBack` fails without it. `open_capture_through_restores.py` is in [the finds](../../experiments/finds/clocks-and-open-keys/REPORT.md).
