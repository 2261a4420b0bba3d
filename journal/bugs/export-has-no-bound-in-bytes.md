# A page of the export had no bound in bytes (B58)

**Found by** a model tester, on 0.6.0.

**How it showed.** A page of 300 orders with large refunds took 15.3 MB. An export by `changed_from` that passed over 2,000 large orders held accepts up for 0.17 s.

**Cause.** A page counted only the bytes of its baskets, and a step counted only its rows.

**Fix.** A page counts whole orders. A step also ends once it has read 2 MiB.

**Test.** `UnboundedWorkTest.aPageOfTheExportEndsEarlyIfItsOrdersHaveLargeRefunds`, which was expected to fail, and `anExportThatPassesOverLargeOrdersReadsThemInSteps`.

**Cost.** A page of ordinary orders reaches its 256 KiB sooner, so it may have fewer orders than its `limit` more often.
