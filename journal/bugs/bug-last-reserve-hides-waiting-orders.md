# At a shard's last reserve, no waiting order could be read

**Found by** a model tester, on real processes ([find 3](../../experiments/finds/disks-and-clocks/REPORT.md)).

**How it showed.** Twelve orders waited for payment, one disk filled and a second node died. Their reads and lists all got 503 `overloaded`, while refunds and cancellations got 202.

**Cause.** A read writes what time has done to its order, such as a passed attempt or the reason `delayed`, so that no later read undoes it. In a stall that write [is dropped on purpose](bug-backlog-passes-the-point-of-no-return.md), and the read with it.
We had taken that for a rare case. But a stall also stops the steps, so within ten seconds every waiting order is overdue.

| Option | What became of it |
|---|---|
| Let the reads write, up to a budget | A backlog of any size spends the budget, and the 503s return |
| Answer with the order as it is stored | It would blame a provider that is back, and promise an attempt that is past |
| Show the change without writing it | Two answers would differ under one version, or a later read would go back |
| **Write one mark for the whole step** | Chosen. Waiting orders already derive their reason and version from their step's outage clock |

**Fix.** In a stall, the first read of an overdue order marks intake's copy of that clock. Every order that waits in the step then reads `delayed`, with no next attempt and a higher version, and none is written. The mark goes when the provider is next found down, and an order's own next failure replaces it too.

**Test.** `FullDiskTest.withNoRoomAtAllAWaitingOrderIsReadAsDelayed` failed before. The tester's `full_disk_hides_waiting_orders.py` now gets 200 for all twelve, with and without `--all`.

**Cost.** It needs cluster version 5. A stall of a moment, as in a merge on a short disk, can turn all of a step's waiting orders to `delayed`.

## Holds that expire

An order whose hold had expired still got 503 in a stall (B84), since the end of a hold belongs to one order. From cluster version 7 the read writes one mark for the shard instead: every hold that expires by this time has ended. An order derives its hold and its version from that mark.
`withNoRoomAtAllAnOrderIsReadThoughItsHoldHasExpired` was expected to fail, and passes. It costs an order with a hold one look at a cell that is in memory, at each change.

## A leader that has not heard the time

Such a leader can't tell whether a hold has expired, so a read writes that the hold is `unknown`, and a later one writes that it is `held` again. Both got 503 in a stall. The second write now waits for room, since `unknown` is always true. The first becomes a second mark for the shard, from cluster version 7.
The mark for expired holds could not be used: a capture that finds no hold is paid for unasked if its hold had expired, and these have not.

It costs those holds their `held`. They read `unknown` until they are captured, voided or renewed, since taking the mark back would lower versions. `withNoRoomAtAllAnOrderWithAHoldIsReadWhetherOrNotItsLeaderHasHeardTheTime` failed before. It was not shown on real processes.
