# A repeated cancellation got 202, and the order was charged

K111, found by a model tester in release 0.4.0.

**How it showed.** A booking's answer was lost as both providers went down. A cancellation with a key got 503, and the cluster was restored. The repeat got 202, with an order that read `confirmed`.

**Cause.** The key is stored with the wish. Recovery rules by the booking, since the lost history may have confirmed the order, and drops the wish. A known key whose order had no wish was taken for a success. Dismissals, archived orders and the counts of bulk dismissals made the same guess.

**Fix.** `Wishes.tookEffect` judges by the order itself. A repeat that has neither a wish nor an effect is decided anew, and gets 409 here.

We considered letting the wish beat the booking. But a copied disk can hold a wish that never committed, and the order may have read `confirmed` after it.

**Test.** The two tests of a repeat in `RecoveredChangesTest`.

**Cost.** None.
