# A checkout blamed a healthy provider, or showed attempts that it never made

**Found by** a model tester (B31).

**How it showed.** An order that was declined just as an outage ended read `payment_unavailable` for its whole wait. One that got its second card after an outage read `attempt: 6`.

**Cause.** Opening and ending the wait each took two changes, and each change settled the attempts. The second one saw a moving order that had never existed.

**Fix.** The reason and the attempts are derived once, from the order's activity before and after the transaction. See [one activity](../one-activity.md).

**Tests.** `OutageClocksTest.anOrderThatWaitsForAnotherCardBlamesNoOutage` and `HeldUpWaitsTest.aCheckoutShowsNoAttemptsOfAnOutageThatItHasWaitedThrough`. `verify` and the outside check now fail a reason on an order that only waits.

**Cost.** None.
