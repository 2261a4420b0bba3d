# A restore lost a booking that only the adapter had (B4)

**Found by** a model tester.

**How it showed.** The library kept an order's booking in its table `jobs`, and that database was restored to an earlier time. `recover` decided no order. The card was then charged, the dispatch was answered `nothing`, and each replay brought the same letter back.

**Cause.** Recovery took only orders with calls that the nodes lacked. Nothing ever told the warehouse's adapter the address again, and the warehouse had no record to rebuild the row from.

**Fix.** Once an adapter has lost a fence, recovery looks up every unfinished order. The dispatch of an order that a recovery has decided repeats the booking's lines and address, and so does a replayed dispatch. The library ships from those if it has no job and has had no undo.
[The design](../asking-the-provider.md) says why recovery doesn't book again.

**Tests.** `DisagreeingAdapterTest.theDispatchRepeatsABookingThatTheWarehousesAdapterHasLost`, and `KeptJobsTest.aJobThatTheDatabaseHasLostLeavesOnceOnADispatchThatRepeatsIt`.

**Cost.** Such a recovery makes two look-ups for each waiting order, which it used to skip. The library asks the warehouse before it answers them, so the warehouse must be up.
