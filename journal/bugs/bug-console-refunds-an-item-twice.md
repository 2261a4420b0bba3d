# The console hid which items were refunded

**Found by** a model tester, in Chromium (B8).

**How it showed.** An order's page said only "Refunded $19.99". Its dialog took only an amount, so a mug that was refunded there could be refunded again through the API.

**Cause.** Refunds got lines, reasons and metadata after the console's dialog was written.

**Fix.** The page lists each refund with its items, reason and metadata, and the receipt marks the refunded units. The dialog takes units of the lines that have some left, and sends them, so the cluster's own count applies. With units it demands an amount, since an empty one means the whole order.

**Test.** `decisions.test.js`, "the console shows which items were refunded, and refunds none twice", on a desktop and a phone.

**Cost.** None. A refund may still name no item, as a goodwill payment does.
