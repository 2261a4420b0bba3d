# A recovery never ended if an adapter failed on a list that it need not have

**Found by** a model tester, in [the fix of K19](bug-returned-refund-reads-refunded.md).

**How it showed.** An adapter that was written for 0.4.0 hung, or hung up, on `/v1/returned-refunds`. After a restore its shards answered 503 for good. Only `--forget-lost-orders` got past that.
The other way round, a single 500 from an adapter that has the list was taken for an empty list.

**Cause.** Recovery told a missing list from an outage by the status alone. But a handler that throws on an unknown route gives no answer, or a gateway's 502.

**Fix.** Only 404 and 405 say at once that there is no list. After any other failure, recovery asks the same adapter for fences. If those are listed four times in a row while the list fails, it logs a warning and goes on.
It still waits for an adapter that is down.

| Other option | Why not |
|---|---|
| Go on after some time | An outage of the whole adapter would then hide returned refunds too |
| Wait only for an adapter that has ever served the list | The backup can be older than that |

**Tests.** `ReturnedRefundTest.recoveryEndsThoughAnAdapterWithoutTheListFailsOnIt` and `recoveryWaitsForTheListOfAnAdapterThatIsDown`. On real processes, `holds-and-claims/recovery_without_the_list.py`.

**Cost.** A route that hangs delays a recovery by four call time-outs for each region.

**What is left.** An adapter whose list alone fails, or can't be parsed, gives the same answers as one that has none. Its returned refunds then read `refunded` until the first round that can read the list.
`itReadsFailedRightAfterARestoreThoughOnlyTheListFails` is expected to fail.
