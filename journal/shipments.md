# Tracking that comes later

Real warehouses give tracking hours after they book, and often for several parcels. The promise is that one key adds one shipment to a confirmed order, and that every later answer shows it.

Shipments are a list in the order's row, as [refunds](refunds.md) are, and an archived order comes back for one. Each keeps 8 bytes of its key's digest, so no table of keys has to expire.

A refund is answered only once a provider has a note of it. A shipment is not, because a note can only spell its content in a key of 255 characters, and each parcel would cost the warehouse a call to be told what it has just said.
A restore therefore loses the shipments after its backup, unless `--backup-wait` is on. Sending them again is safe.

The booking's own `tracking_number` stays where it was, and is not repeated in the list. A healthy order so pays 15 bytes of JSON and nothing in its row.

A hundred shipments with the longest texts take 200 KB. Pages were bounded by their baskets alone, so a list of such orders would have been 20 MB. Shipments now count too.
