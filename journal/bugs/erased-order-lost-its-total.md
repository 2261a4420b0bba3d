# A charged order read a total of 0, and its key made a second order

**Found by** a model tester (B37).

**How it showed.** An order was charged 3998, archived and erased after the restored time, and the adapters had deleted its calls. After `recover --forget-lost-orders` it read `charged` with a total of 0. A refund of 100 was refused, and a repeat of its key made a second order.

**Cause.** Only the note of its erasure was listed. Recovery brought the order back without a total or a key, although the note has the total. The archive's copy then gave it its basket, but gave it the total only if it had been amended, and never the key.

**Fix.** The basket now always comes with the total, the key and the claims. An order that was never archived gets its total and currency from the note.

**Test.** `ErasureTest.aLostOrderThatWasErasedKeepsItsTotalThoughItsOtherCallsAreDeleted`.

**What is left.** Nothing has the key of such an order if it was never archived. That is what `--forget-lost-orders` gives up, and the adapter's last guard stops the second charge.
