# No holds for an item that is sold out

## The problem

The saga authorizes before it reserves. So all of 3,000 buyers who came after a sell-out got a hold and then a void, and a bank can show such a hold for days.
In the second half of `flash` that is 15% of all orders.

## Options

| Option | Why, or why not |
|---|---|
| Reserve before authorizing | Declined cards would keep scarce units from others for the 400 ms of an authorization, and every stored saga would change |
| Reject from a remembered "sold out" | A restock or a release would not sell, and the answer would not be the warehouse's |
| Payment waits for stock's word | With groups apart, stock's word can overtake `OrderPlaced`, so payment would have to remember news of orders that it doesn't know |
| The payment token travels through stock | It would lie on stock's disks, and a recovery would need a way to hand it from one step to another |
| **Intake holds `OrderPlaced` back, and stock makes a `check`** | Built. Payment is unchanged, a rejected order has nothing to undo, and stock keeps no state for it |

A check is only advice, so it has no retry budget and can't make an order stuck. After a second the order goes to payment, and its SKUs are cleared, so that an outage of the warehouse delays one second's orders and no more.
A late answer is ignored. Recovery takes an `out_of_stock` check for a refusal unless a reservation has been answered. It does so even if the order has a hold,
since an old copy that can't reach the warehouse would authorize an order that the lost history had rejected.

The warehouse doesn't say which line it lacks. A node therefore suspects all SKUs of a refused order, unless one of them is suspected already, and an `in_stock` clears them.
Suspicions are kept in each node's memory and not shared. Sharing would send every long-tail sell-out to every node, and in a sale all nodes learn within one reservation's time anyway.

## What it gains

Three real nodes, one run of each, with the providers' latencies of `flash`. A buyer is late if the order's first call came over 2 s after the SKU's first refusal.

| Case | Late buyers | With a hold |
|---|---|---|
| `flash` at 1,000 orders/s for 40 s | 2,728 | 0 |
| 30 buyers were refused, and later 3,000 came within 2.5 s | 3,000 | 0 |
| Only one had been refused, so two nodes knew nothing | 3,000 | 130 |

None of the 3,037 checks in that `flash` run was needless. A late order makes one call in place of three.

**It saved no CPU that we could measure.** Alternating with the commit before it, three runs each of `bench/cost --verify` at 6,250 orders/s gave 225, 230 and 248 µs an order without it, and 273, 280 and 227 with it.
Those nodes had no rehearsal, and the window began 11 s after the sell-out. The compiler took 46 to 49 µs without checks and 53 to 70 with them, because the first check threw compiled code away.
The rehearsal now has a sold-out item for that reason. The comparison was not repeated on warm nodes.
