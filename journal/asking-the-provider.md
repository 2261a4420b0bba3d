# Asking the provider before denying anything

**The problem.** Testers restored an adapter's database and found four bugs (B4, B5, B13, B70). Each time the adapter answered from rows that the provider would have contradicted. The manual's cure was to rebuild the rows by hand, which nobody could do.

**The rule.** An adapter's rows are believed when they say that something was done. Before it answers from what they lack, the adapter asks its provider. In the Stripe adapter that is `Reconciler`. Recovery does its part by looking up every unfinished order once an adapter has lost a fence, since no list can name what is lost.

The options below were weighed by reading the code. Only the chosen ones were built, so there are no numbers to compare.

## A booking that only the adapter had

| Option | Why not |
|---|---|
| Recovery parks the order, and its replay books again | An adapter that was written for 0.6.0 asks its warehouse before a booking, and not before a look-up. It would find the first booking only then, and block the second as a duplicate, which closes the shard |
| Recovery unbooks and books again | A later recovery takes any unbook for the order's end |
| Shipping books again after a dispatch's `nothing` | A booking after the confirmation is a new phase of the step, which 0.6.0 can't read. The guard would also block it if somebody had cancelled the booking by hand |
| **The dispatch repeats the lines and the address** | Chosen. An adapter that doesn't need them ignores them, no order is parked, and no format waits for a cluster version |

Only orders that a recovery has decided get the longer dispatch, so the usual one stays as small as it was.

## Where a lost void is listed

The nodes take an undo to be of the latest hold before it. A void that is found late would get the highest version, and so would seem to undo a later hold that stands. It gets its hold's own version instead, and a key that sorts right after that hold's.

## Whose capture it is

The nodes take a capture as proof that the order was confirmed. A capture by hand proves nothing of the kind, so putting back every captured intent would confirm orders that were never booked. The adapter therefore marks each of its own captures at Stripe, and puts back only those.

## Orders that no list names

The first guess was that an order of which only the restored adapter had heard is rare enough to leave. A storm of 350 orders then restored the nodes and the adapters, and left money at Stripe for 8 orders that no shopper knew.
So each intent now carries its call's caller and position, and the adapter's reading of Stripe's list adds a row for any call that it lacks. Such a row is marked, since it would otherwise hide the loss from the header `Answered`.
With that alone, the same storm brought declined orders back as `cancelled`, so a lost decline is put back too.

## Refunds that no list names

The same can't be done for a refund. All its tries share one idempotency key at Stripe, so they must have the same metadata, and each has another position.

| Option | Why it was or wasn't taken |
|---|---|
| Look up every finished order at its first read after such a restore | It works with any adapter. But old orders and their lists would get 503 whenever payment is down, for good, and exports would still lack the refund |
| Write the position to Stripe with a second request | It doubles each refund's requests, and a crash between the two hides the refund |
| Find refunds in Stripe's events | Accounts on older versions of the API get no event for most new refunds |
| **Follow Stripe's list of refunds, and name the order among the returned refunds** | Chosen. Every recovery reads that list and looks its orders up, so no node had to change, and release 0.6.0 does so too. The entry's refund is `lost`, which fails none |

It costs one more reading of each of Stripe's two lists a minute, and one request for every hundred refunds. An order is still looked up before its next refund, for adapters that name none.

**The first option was later tried for those adapters** (`experiments/unfinished/look-up-at-the-first-read.patch`). `aRefundThatBothHaveLostShowsAtOnce` then passes. But with payment down, the patch's own test never gets an answer about a finished order, so it was not taken.
No rule can avoid both faults. Take two histories that differ only in whether the refund was made. After both restores, the nodes and the adapter hold the same rows in each, and the adapter's lists name nothing. While the provider is down, a read must therefore be the same in both: wrong in one, or refused in both, which the brief forbids.
While the provider is up, a look-up could mend the read. But nodes can't tell which adapters name orders, so after such a restore every older order would cost a look-up at its first read, also at Stripe. That was not built.

## The storm's two orders

One storm with the nodes and the Stripe adapter restored broke a rule for 2 of 353 orders, and kept no logs. The same seed was played again with each order's calls printed, and broke none for 372, since its timing is real. So the two were not traced, but the rules that they broke narrow them down.

- One broke only `refund kept`: a refund had got 202 and was missing from its order. Its rule `refunds` held, so Stripe had no such refund either. Only its note existed, in the span that both restores gave up.
- One broke only `feed ending`: the feed had told another ending. A cancellation or a timeout whose only record is such a note does that.

Another seed broke `feed ending` for 1 of 417 orders, and that one was traced. Its challenge timed out after the dump, so it was rejected, and was then erased. The question that records a timeout only reads from Stripe, so it was lost with the adapter's rows, and Stripe shows just a cancelled intent.
The recovery knew of the erasure and of no ending, and so cancelled the order. No money was at stake.
