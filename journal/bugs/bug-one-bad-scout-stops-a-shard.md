# On a short disk, one bad order stopped its shard for a retry budget

**Found by** an independent model tester of the operator's tools, on real processes.

**How it showed.** At `storage_full`, the warehouse was down for longer than the budget. It came back for all but one order. About 1,440 sound orders then waited for 72 s with a budget of 40 s, and for 5 s without the bad one.

**Cause.** Stuck orders had used up the allowance, so [one order went ahead](bug-pending-orders-stand-still-on-a-short-disk.md) to find out whether the warehouse works. No other followed for as long as that one was retried, and for 30 s more.

**Fix.** On a short disk a failed call is followed by a health check. If that passes, other orders go ahead, one at a time (`Scouting`). Each that gets no verdict costs a pause that doubles from 1 s, since a check may pass while many calls fail, and those must not fill the disk.

**A wrong turn.** At first a verdict ended this until the bad order failed again. The simulation passed, but on real processes it takes many verdicts to win the allowance back, and 7 orders settled in 44 s.

**Test.** `FullDiskTest.oneBadOrderThatGoesAheadHoldsUpNoOther`, in which 225 orders stood still before. In the tester's script the orders began to settle after 6 s, in one run.

**Cost.** On a short disk, up to one health check a second for each step of a shard whose calls fail. If those checks pass, each shard lets up to about ten more bad orders through in the first quarter of an hour.

**What is left.** At a provider with no health check the shard still waited for the bad order to get stuck, and 30 s more, until [a later fix](bug-allowance-follows-each-peak.md).
