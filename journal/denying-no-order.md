# No 404 for an id that could be an order

## The problem

[A list of gaps](gaps-in-a-history.md) told which unknown ids a shard might have lost. It left three corners: nodes that were resumed from snapshots and then accepted an order, a clock that was over an hour ahead, and a second cluster's orders.

## Options

| Option | Verdict |
|---|---|
| A further gap for each jump of the clock | One more detector, with a corner of its own |
| Deny only ids from before the last `recover` | It needs a stored floor under all later stamps. Its 404 is not even final, since a second restore from a better copy can bring the order back |
| **Deny no id that has the right form and the customer's bucket** | Chosen. It has no state and no clock |

The list of gaps, its row and its check in every acceptance are deleted.

## Cost

A mistyped id gets 503 `order_unknown` unless the mistake spoils its form or its bucket. That was already so for ids from the time after a power cut. The code tells clients not to repeat the request for good, and the Java client and the commands don't.

## Returned refunds

The same reasoning ended [another guess](bugs/bug-recovery-waits-for-an-optional-list.md). Recovery took four failures of the list of returned refunds, at an adapter that was otherwise up, to mean that it has none, and an order could then read `refunded` wrongly.
Now only 404 and 405 say so. Withholding only the orders with paid refunds would keep the rest of the shard open, but needs a stored state and a second way to finish a recovery. An adapter that hangs on routes that it doesn't know now holds recovery up, and `recover` says which route.
