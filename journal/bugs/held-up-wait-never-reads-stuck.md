# An order that a note held up never read stuck

**Found by** model testers (B29), and left open by [the first fix](../one-activity.md).

**How it showed.** With both providers down, an order whose wait had timed out stayed `pending` for good. After a cold start in one provider's outage a pass got 503, and a timeout never led to `stuck`.

**Cause.** A restore could have made such an order `pending` again, so it was never made stuck. And the second provider's note always needed both fences.

**Fix.** A plain pass needs only the second provider's fence. An order becomes stuck once a recovery would have a sign of that. [The design](../stuck-in-a-wait.md) has the signs, and the case that has none.

**Tests.** In `HeldUpWaitsTest`, `anOrderWhoseNoteNoProviderTakesIsStuckAfterItsBudget` and the five tests that follow it. All but the one that is expected to fail had failed before.

**Cost.** A recovery parks the waiting orders whose time ran out over a retry budget ago. It needs cluster version 7.
