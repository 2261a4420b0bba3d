# Tracking that comes later

Real warehouses give tracking hours after they book, and often for several parcels. The promise is that one key adds one shipment to a confirmed order, and that every later answer shows it.

Shipments are a list in the order's row, as [refunds](refunds.md) are, and an archived order comes back for one. Each keeps 8 bytes of its key's digest, so no table of keys has to expire.

The booking's own `tracking_number` stays where it was, and is not repeated in the list. A healthy order so pays 15 bytes of JSON and nothing in its row.

A hundred shipments with the longest texts take 200 KB. Pages were bounded by their baskets alone, so a list of such orders would have been 20 MB. Shipments now count too.

## Outlasting a restore

At first a shipment was answered as soon as it had committed, and a restore lost those after its backup unless `--backup-wait` was on. A warehouse does not know to send them again, so the shopper's tracking was gone for good.
We had ruled [a note](notes.md) out because a key has only 255 characters. That was too quick: a real parcel's carrier and number need a third of them.

| Option | Why not |
|---|---|
| A shipment always waits for the backup | It does nothing for folders that are copied back, or for `restore --before`. A backup's store that is down would hold requests up without `--backup-wait` |
| Recovery takes shipments from the archive | An order gets there days later, or never |
| A note with new fields for the carrier and the number | Every adapter would have to store and list two more fields. A hundred long ones would also pass the 64 KiB of a look-up |
| One note, and shorter texts | It refuses a tracking link that the API took before |
| **Notes whose keys spell the shipment in hex, 88 bytes in each** | Chosen. An adapter already gives keys back, and sees only one more `reason` |

A shipment commits as a wish that nobody sees. Shipping sends the warehouse an `unbook` of an unused key with the reason `shipment`, and the answer shows the shipment and ends the request. Recovery lists that call, looks the order up,
and adds each shipment whose notes all have verdicts. An order that the backup had archived is withheld until it is back, as for a refund.

An order has one such note under way at a time. With several, the warehouse could execute them in another order than intake heard the answers, and a restore would shuffle the list. A shipment with over 75 bytes of text takes several notes, and
counts as that many of the order's hundred. Their verdicts so stay under half of a look-up's limit.

The price is one call for each parcel, and 503 `not_noted` while the warehouse's adapter is down. The wish stays, and takes effect when the adapter is back. A healthy order pays one more empty list that is tested.

`ShipmentRestoreTest` restores a copy that has the order's row, one that has it archived, and one that lacks it. All three lost shipments before. `verify` no longer excuses a shipment that a recovery has lost, and the
simulation now holds every answer from before a restore against the order's last.
