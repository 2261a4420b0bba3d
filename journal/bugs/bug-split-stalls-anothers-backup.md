# One shard's stalled split kept a healthy shard out of every restore

**Found by** a model tester, on real processes (B2).

**How it showed.** Two nodes were lost just as shard 5 was split off. Shard 2 split on three healthy nodes, took 24 orders, and its nodes exited with 0. A restore took it back to its fork, so 12 orders were gone and 12 had lost their baskets. With `backup-wait` it refused every order instead.

**Cause.** A restore takes splits only in order, and a shard could fork before the store had the split before. Only the leaders of that earlier split would have held it up, and they were dead.
A node that had handed a group over looked only at how far that group's own chain had got.

**Fix.** A leader reads the store, and [forks only once all earlier splits are there](../splits-in-turn.md). `Handover` counts a state only if a restore would take it: the store must have both halves of the group's last split, all splits before, and a base of every shard.
The search for earlier splits also took the word of a chain that had begun afresh, which names its split before it has seen any. It now takes only that of a chain which has been found whole. That was found by reading, and has no test of its own.

**Tests.** In `NewShardTest`: `noShardForksBehindOneThatIsInTheMapAndLostItsNodesBeforeTheStoreHadIt` and both tests of a node that `StopsWithAnError`. Each failed before the fix.

**On real processes.** The script demanded that shard 6 had forked, which can't happen now. Without that demand it passes, also with `--backup-wait`. On release 0.6.0 it still loses the orders.

**Cost.** A split waits for a few reads of the store. A node that stops while the store lacks a shard's first base now exits with 75 even if it has handed its groups over.
