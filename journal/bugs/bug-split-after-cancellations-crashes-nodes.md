# A split after many cancellations stalled every shard, or crashed the nodes again and again

**Found by** a model tester, on real processes (K83).

**How it showed.** Payment was down, and the stuck orders were cancelled. The backlog read zero, but payment was owed a note for each order. A split that began then held accepts for 8.5 s at 400,000 orders, and for 44 s at 600,000.
With 480,000 orders and customer ids of 255 characters, each new leader sealed an entry of 71 MB, and halted because a message may have 64 MiB.

**Cause.** One entry divided all queued work, and the guard against that counted orders, letters and feed events, not the rows that the division reads. A guard that threw counted as no objection. No leader looked at an entry's size.

**Fix.**

- The guard and the division share one list of tables, `OutstandingWork`. A split waits while these hold over 30,000 rows or 32 MiB, or while a check throws.
- `Division` drops the other half's work in steps of at most 2,000 rows, 1 MiB and 20 ms, before the services start. A lost feed event no longer makes the division throw.
- A leader whose entry could not be sent drops it and steps down.

[The journal of splitting](../splitting.md#dividing-in-steps) has the options.

**Tests.** `DivisionTest` and `OversizedEntryTest`.

**On real processes.** Release 0.4.0 was driven into the crashes with 480,000 orders, of which 500 stayed stuck, until each node had exited with 70. On this build the same folders were divided in 11.6 s, within one term of each half.
All 479,500 orders read `cancelled` and 500 `stuck`. Payment stored 479,500 notes, a replay charged the 500 once each, and every count of the backlog ended at zero.
With one node upgraded, the other two kept crashing for the 40 s watched. With two, the cluster was whole 15 s later.

With 400,000 cancellations the longest time without a 202 was 1.8 s. With 1.66 million, which is one of three shards' share of the default limit, it was 0.8 s, and 0.3 s in another shard. Three nodes and both simulators shared four cores.

**What is left.** A scan steps over deleted rows until a merge drops them, and no budget counts those. So a step can still be long just after a large queue has drained. The division above took 0.7 s in all.

**Cost.** A split can wait longer. No format has changed.
