# Recovery took an outdated copy, and the order was refunded twice

**Found by** a model tester, on real processes (K114).

**How it showed.** After `recover --forget-lost-orders`, 7 of 11 refunded orders read as never refunded, and each took a second refund.

**Cause.** A lost order got the first copy that the search met, and one that the backup had archived kept its old copy.

**Fix.** Every copy adds its refunds, shipments and erasure. "The later version wins" would not do, since two histories number their versions alike. After a recovery without the providers' lists, an older order is also looked up before its next refund or shipment, since its last one may be in no file. At first a merged copy counted as such a look-up, so an order with one archived refund and a later one still took a third.

**Test.** `ArchiveRestoreTest.withoutTheProvidersListsNoOrderIsRefundedAgain`. The case passes on real processes.

**Cost.** After such a recovery older orders get 503 until the archive was searched, and the first change of each waits for both providers.
