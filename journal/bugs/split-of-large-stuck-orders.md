# A split of large stuck orders outlasted the election timeout (B63, fixed only in part)

**Found by** a model tester, on 0.6.0.

**How it showed.** A shard with 9,000 stuck orders of 250 kB and 18,000 unsent events was split. Its halves divided their rows three times, through three terms, and a small order took 2.6 s.

**Cause.** One transaction read the row of each of the child's parked orders, and every waiting event. The loop sent no heartbeat meanwhile, and the next leader began again.

**Fix.** A service's `Divider` reads those rows ahead, in the division's steps of 1 MiB or 20 ms (events come up to 8 MiB at a time), and remembers the little that it needs of each. Such a step writes nothing, so the next follows without waiting for a commit. An order with work outstanding is now read once, and not twice.

**Test.** `UnboundedWorkTest.aSplitReadsLargeStuckOrdersInSteps`, which was expected to fail.

**Cost, and what is still open.** The same bytes are still read, and the halves serve nobody meanwhile. Only the node's other shards and its heartbeats no longer wait. **The tester's script, which allows an order 2 s, still fails, and the halves stay closed for longer than before.** Each row is one run, with three nodes sharing three cores of a busy guest:

| Build | The slowest order | Divisions, of which two are needed |
|---|---|---|
| Release 0.6.0 | 1.7 s, where the tester had 2.6 | 2, where the tester had 3 |
| Steps, with a scan for each event | 5.2 s | 2 |
| Steps, with 8 MiB of events in a scan | 3.8 s | 2 |

I did not trace why the steps take longer. They stay because one long turn can cost the lead again and again, and stops the node's other shards too. A whole fix must not read those rows before the halves serve, as by skipping the other half's events when they are sent.
`UnboundedWorkTest.aSplitTakesNoLongerForLargeStuckOrders` is expected to fail until then.
