# A refund that 0.4.0's adapter left in doubt stays pending

**Found by** a model tester, for four refunds of four ([the report](../../experiments/finds/releases/REPORT.md)).

**Cause.** That release's plans lack `guard`, so `RefundAction.takeTurn` never sends them again, even for the whole charge.

**Fix.** Such a plan now follows the rule of every other refund that may have been sent. The adapter reads what was charged. A refund of more than half of that is sent again, however late, since Stripe refuses a second.
A smaller one is [not sent twice](bug-late-refund-is-paid-twice.md), and gets a dead letter that names it.

**Turned down.** The adapter could refuse to start while such a refund is in doubt. That makes one order's trouble an outage of payment, and an operator could settle the refund only with an adapter that runs.

**Test.** `StripeAdapterTest.aLargeRefundInDoubtIsPaidOnceHoweverLateItsLookUpComes`.
