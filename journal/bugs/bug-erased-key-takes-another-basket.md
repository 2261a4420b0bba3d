# An erased order's key took any other basket

K57, known from a comment in the code, and shown on real nodes by a model tester.

**How it showed.** Other lines and another total got 202 with the old order, so a purchase that was never made looked confirmed.

**Cause.** The comparison was skipped for an order without an address, whether erased or lost in a restore.

**Fix.** A repeat is compared with all that the order still has. That is the lines and money of an erased order, and the total and currency of a lost one.

**Test.** `StorefrontTest`. `ErasureTest` had asked for the old answer, and now asks for 422. `verify` no longer excuses other lines under an erased key.

**Cost.** None.
