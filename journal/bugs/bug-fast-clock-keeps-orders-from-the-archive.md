# Orders that were accepted under a fast clock stayed on a filling disk

**Found by** a model tester, on real processes ([find 6](../../experiments/finds/disks-and-clocks/REPORT.md)).

**How it showed.** The clocks were an hour fast while 20 of 40 orders were accepted. When the disks filled, only the other 20 were archived.

**Cause.** An order's age was the time of day less its `accepted_at`.

**Fix.** If that is negative, a clock was wrong, and the age comes from the store's elapsed time, which the order's key records. Archiving every such order at once was simpler, but a leader whose clock is behind would then have emptied its shard of young orders.

The same fast clock may have dated the order's UUIDv7, and a key that is dropped before it looks old makes a second order. So the key stays longer by as much as its order is ahead.

**Tests.** `ClientKeysTest.anOrderFromAFastClockIsArchivedAtItsTrueAge` failed before, and `aKeyThatTheSameFastClockDatedLastsUntilItLooksOld` guards the key. `fast_clock_keeps_orders_from_archive.py` now finds all 40 in the archive.

**Cost.** A sweep reads one more row for each order that is ahead of the clock. Once its time has come, the clock decides again, so a small lead still delays an order by that lead.
