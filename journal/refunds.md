# Refunds

A wholesaler's real orders came with 441 credit notes, and Larkspur had no way to pay one. A refund is harder than a capture. Providers refuse a second capture
of one hold, but partial refunds add up, so only the caller can keep one from being paid twice.

## Where a refund lives

The plan was a subject of its own for each refund. Reading the code changed that.

| | A subject of its own | **A list in the order's row** |
|---|---|---|
| The limit of the total | Needs the order's row anyway | One transaction |
| Reads, lists and the archive | A second scan for each order, and a second kind of archived row | Nothing new |
| Recovery | Providers list and look up by order, so it needs a second kind of subject | The order's look-up has its refunds |
| A healthy order pays | Nothing | One byte in its slot's record, and 33 in its JSON either way |

Each refund still has its own id and its own series of keys, and payment keeps no state of it. Intake asks for one call at a time.

## Surviving a restore

A refund is a wish until payment's provider has a note of it, like a dismissal. Its id is a digest of the order and the storefront's key, and the keys of its note and
its calls spell out that id and the amount. So adapters store nothing new, a look-up brings the whole refund back, and no table of keys has to expire.

We considered using the refund call as its own note, which would save a call. But a refund whose answer was lost could then be neither shown nor denied, and its
caller would get 503 for as long as that lasted.

- Recovery drops a stored wish that has no note. Nobody was told of it, and an old copy may have accepted it without knowing of later refunds.
- A 400 parks a refund, and doesn't fail it. The provider has no verdict of a 400, so a restored shard would find the note and pay, after the shop had refunded that money under another key.
- An order that the backup had archived is not on the nodes when recovery finds its refunds. They wait in the row that has the order recalled, and reads get 503 until it is back.
  An event would have been simpler, but one that fails is tried again later, and the order could have been refunded past its total in between.
- A wish raises no version, and the archive deleted any row whose version was unchanged. It now asks whether the order is still finished.

## Timing

In the workload `shop`, 3% of shoppers ask to cancel and 10% for a refund, on top of a marketplace's larger baskets. Each row is one run of `bench/cost` on three
one-core nodes, with four cores for the load and the simulators, on a machine that was otherwise busy.

| Workload | Orders/s | CPU an order | Accept p99 in the window's median second | Cancel, refund: median and p99 of the whole run |
|---|---|---|---|---|
| `shop` | 2,000 | 472 µs | 31 ms, and the limits held | 104 and 643 ms; 168 and 856 ms |
| `shop` | 4,000 | 446 µs | 2,753 ms. The load itself lagged by 866 ms, and `verify` passed | 1.5 and 6.3 s; 1.6 and 7.4 s |
| `flash` | 4,000 | 296 µs | 33 ms, and the limits held | |

At 2,000 a second both requests take about as long as their note, whose median is set to 120 ms at the warehouse and 150 ms at payment. We did not
measure how the extra CPU divides between the baskets and these requests, nor whether the nodes or the tools gave out first at 4,000.

## Limits

An order takes 100 refunds, so that all their calls fit into one look-up. Pending refunds are not counted in the backlog, since an outage of refunds would then close
the checkout. A refund that the bank turns back days later is not seen.
