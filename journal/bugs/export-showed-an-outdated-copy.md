# An export showed the archive's outdated copy of an order

**Found by** a model tester, in release 0.6.0.

**How it showed.** An archived order came back to the nodes when the bank returned its refund. An export by `changed_from` of the time at which the refund was paid showed it as paid, and showed the address after an erasure.

**Cause.** Both sides filtered before they were merged. The order's row no longer had that time, so it was left out, and nothing hid its copy.

**Fix.** A step's lookup names the rows that it has passed over and that may have a copy. The merge drops those copies.

**Tests.** `ReturnedRefundTest.anExportOfTheTimeAtWhichItWasPaidDoesNotShowTheArchivesOutdatedCopy`.

**Cost.** A step's reply may carry up to 2,048 more keys. Release 0.6.0 ignores them, so the fault can show until all nodes are upgraded.
