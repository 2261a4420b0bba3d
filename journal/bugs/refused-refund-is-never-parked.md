# A refund that Stripe kept refusing was never parked

**Found by** a model tester (K91).

**How it showed.** With a key that could not make refunds, one read `pending` after 450 s, with no dead letter. A lasting 502 or 503 did the same.

**Cause.** Only a 500 made the look-up answer 409. Nodes wait out any 503. Captures and voids had the same mistake.

**Fix.** If Stripe answers a read about the call and still doesn't carry it out, the look-up answers 409, unless the cause is a rate limit. On real processes the refund is now parked, and so is a capture behind a 403, which a replay then charged once.

**Tests.** `StripeAdapterTest.aCallThatStripeKeepsRefusingIsUndecidedUnlessStripeIsDown`.

**Cost.** If Stripe serves reads and fails writes for over five minutes, the calls that were in doubt need a replay. They used to go on by themselves.
