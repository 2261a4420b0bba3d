# The way back after a raise overcharged, charged unasked, and never dispatched

**Found by** two model testers (B3).

**How it showed.** The manual said to restore to a time before the raise, and did not say with which release. Release 0.5.0 restored and recovered without a warning. It charged 2500 for an order that had been amended to 1000, charged an order whose wait nobody had passed, and never dispatched a third. Copies of the data folders did the same.

**Cause.** Only the version of the restored data was checked. The providers still had the calls of version 6, which 0.5.0 misreads.

**Fix.** A raise first leaves a mark at every adapter, which no earlier release's recovery gets past. A later release's recovery keeps the shard closed to earlier releases until the orders that it has brought back have finished. The manual gives the steps. [The design](../way-back.md) has the options.

**Tests.** `WayBackTest`, the last step of `tests/upgrade/test`, which runs the last release itself, and `tests/models/way-back.pml`.

**Cost.** A cluster that has gone back needs the later release for any further recovery.

**A raise that 0.6.0 made** has left no mark. The library and the simulators now [pad look-ups](../way-back.md#a-raise-that-left-no-mark) so that 0.5.0 can't read those of later orders, and a recovery reserves the shard if a booking shows version 6.
The tests are `LookUpPaddingTest`, a case of the simulators' `FencesTest`, and `WayBackTest.soIsOneWhoseRaiseLeftNoMark`. A recovery by 0.6.0 reads 90 KB more for each such order.

**What is left.** Until the raise to 7, release 0.5.0 is not stopped by other adapters, nor from carrying on orders that 0.6.0 has recovered.
