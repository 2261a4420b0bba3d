# A stuck order was charged after a restore to before the raise

**Found by** a model tester, on real processes.

**How it showed.** Three orders timed out in their waits while both providers were down, and read `stuck`. After `restore --before` a time before the raise to version 7, all three read `pending` and were charged with no replay.

**Cause.** A recovery [parks the waiting orders whose time ran out a retry budget ago](../stuck-in-a-wait.md). It did so only at cluster version 7, since only that version makes them stuck. But it asked for the version of the restored data, and the one that counts is the lost history's.

**Fix.** The recovery parks them at any version. It writes nothing new for that, since release 0.6.0 parks waiting orders in the same way. The adapters' version mark would tell more exactly, but an adapter can lose it.

**Cost.** A cluster that was never raised also has such orders parked by a recovery, and they need the usual replay.

**Test.** `HeldUpWaitsTest.itAlsoStaysStuckThroughARestoreToBeforeTheRaise`. The script is `stuck_order_is_charged_after_the_way_back.py` in `experiments/finds/0.7.0/waits-and-refunds`.
