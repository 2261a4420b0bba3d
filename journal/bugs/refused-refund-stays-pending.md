# A refund that Stripe had turned down stayed pending

**Found by** a model tester.

**How it showed.** Stripe refused a refund of less than half the charge, and throttled the adapter's next request, or the database restarted just then. The refund read `pending` for good.

**Cause.** Such a refund's request is sent only once, under [a claim](bug-late-refund-is-paid-twice.md). The refusal was in memory alone until the verdict was stored, and every later try found the claim taken.

**Fix.** The refusal is recorded in the claim at once, and later tries go by it. Giving the claim back would have been shorter, but one look-up could then report `not_refunded` while another sent a request that pays.

**Test.** `StripeErrorsTest.aSmallRefundThatIsTurnedDownFailsThoughTheNextRequestIsThrottled`.

**Cost.** One more query for each refund. A process that dies between Stripe's answer and that commit still leaves the refund to an operator, like one whose answer is lost.
