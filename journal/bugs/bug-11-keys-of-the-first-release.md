# Every key of 0.1.0 counted as try 0

**Found by** an independent model tester of upgrades.

**How it showed.** After the upgrade a replay adopted an old voided hold and stuck again. A cancelled order's void was taken as done, and a late authorization then stood under `hold: none`.

**Cause.** Reconciling asks whether a hold is older than a key, by their counts of tries. Keys of 0.1.0 end with a task's number instead, and all parsed as 0.

**Fix.** `CallKey.byAge` orders keys by tries and then by that number, which rose within a store. All comparisons now go through `Ledger`; there were three, in two services. A parked key of 0.1.0 reports try 1 as the first unused one, where it reported "unknown".

**Test.** `OldKeysTest`. **Cost.** None.
