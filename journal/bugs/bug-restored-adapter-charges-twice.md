# An adapter that was restored with its fences charged twice (K2)

**Found by** a model tester, by argument.

**How it showed.** `last-guard/restored_adapter.py` dumps a real PostgreSQL after 80 of 200 orders, and restores it after 150. On 0.4.0, ten orders got a second hold, and five were charged twice.

**Cause.** The fences were still right, so nothing stopped the calls. Look-ups closed keys that had executed, and captures found no hold.

**Fix.** There are two parts.

- Each request names the highest position of a call that got a verdict, in the header `Answered`. An adapter without that row drops all its fences, as the manual had asked of the operator.
- Before each hold, Stripe's adapter lists that customer's PaymentIntents. It stores any that it had lost, and [the last guard](../last-guard.md) then blocks the call.
  The shard closes, and `recover` adopts the hold. [Stripe's page on search](https://docs.stripe.com/search) says that lists show a write at once, and that search does not.

| Option | What became of it |
|---|---|
| Compare `Answered` with the highest position | One call that names an older position would raise the highest, and hide the restore. The simulators do only this |
| Keep `Answered` in each node's memory | Built first. With all nodes restarted the fences stayed, and six orders read `charge: failed`. Stripe's list still prevented every second hold. From cluster version 5 the position is stored once a second |
| Ask Stripe when an unknown key is closed | A look-up has no payment token, and so no customer to list |
| Ask Stripe only for an order that was told a call had no effect | Built first. A recovery sends a new key without closing the lost one, so four orders of 200 got a second hold |
| Have the adapter compare PostgreSQL's own ids | Not tried. A disk's snapshot keeps them all, and a failover changes the timeline |

**Tests.** `StripeAdapterIT.anAdapterThatIsRestoredWithItsFencesDropsThemThoughAllNodesHaveRestarted`, two cases of `LastGuardTest`, and `DuplicatesTest.anOrderAdoptsAHoldThatItsAdapterHadDenied`.

**Cost.** One header and one read of an index for each call, and one small row a second for each busy step. Each order makes four requests to Stripe, where it made three.

**What is left.** [No exchange](../unseen-rollbacks.md) shows a restore that lost only unanswered calls, or after a change of leader only those of the last second. An adapter that doesn't implement `standingAtProvider` repeats those.
Other lost rows must still be rebuilt by hand, or their orders can't be refunded and their keys aren't guarded.

## The model

[`answered.pml`](../../tests/models/answered.pml) came after the code. With two callers, three calls, one restore and a recovery of each caller it has 1,595,646 states, and no violation.
Only a restore drops fences, and no request passes once its leader has a verdict that was sent after the dump and then lost.

The code first named the call that was answered last. A slow answer then put a row from before the dump in the place of a lost one (`LATEST_ANSWER`). It now names the highest position,
which `DuplicatesTest.aSlowAnswerDoesNotLowerThePositionThatAnAdapterIsAskedFor` checks.

The model shows two more losses that the header misses. A call that was on its way during the dump can hide behind a later one (`WANT_CALLS_UNDER_WAY`).
A request that was on its way all through the restore can pass, and its verdict hides the loss (`WANT_QUICK_RESTORE`).

## Long lists, and voids

The adapter read only a customer's newest 100 intents, and asked Stripe only before a hold. So it missed an older hold, and answered `nothing` to the void of a lost one. Recovery did not even send that void, since the look-up showed no hold.

| Option for the list | What became of it |
|---|---|
| Read every page each time | A customer with 10,000 intents would cost 100 requests an order |
| Stop at the time in the order's id | That is a node's clock, and ids stay ahead once a clock has been |
| Stop at an intent that the database knows | After a restore it knows the newest ones again, and the gap lies behind them |
| One mark for each customer, set after a whole reading | A 429 would start a long reading anew |
| **Copy the ids, and mark where the copy breaks off** | Chosen, for lists of over a page. A restore takes the copy back with the other rows |

A void or capture names no Stripe customer. If its `of` has sent nothing by the adapter's rows, the adapter searches Stripe by the order's id. Recovery sends the void of a hold that the order has had and the look-up denies.

**Tests.** Four cases of `LastGuardTest`, and `RecoveredChangesTest.aCancelledOrdersHoldIsVoidedThoughItsAdapterHasLostIt`. On real processes, `last-guard/lost_holds.py`.

**Cost.** Two more transactions for an order of a customer with over 100 intents, whose first order reads the whole list. The void of an authorization that never reached the adapter now needs Stripe.

**What is left.** [The search](https://docs.stripe.com/search) usually trails by under a minute, and by up to an hour in an outage. Accounts in India have none (`aLostHoldIsVoidedInAnAccountWithoutSearch`).
The nodes could send the payment token with each void, so that the list serves. That was not tried. Nor does recovery send a void for a hold that neither the nodes nor the adapter remember.

The search and the customers' lists were later replaced by [a copy of the account's list](../stripe-lost-holds.md), which leaves none of this.
