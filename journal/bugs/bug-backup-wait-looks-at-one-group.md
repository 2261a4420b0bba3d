# `backup-wait` answered for orders that no restore would take

**Found by** a model tester, on real processes. The form with a split was its lead, and showed in the simulation.

**How it showed.** 20 of 20 orders that got 202 were lost, or lost their baskets, in two ways. With `--service-nodes`, intake reached the store after a `recover` and payment did not.
And after `settings backup=NEW`, a small shard answered while a large one's base was still on its way. A child also answered while its parent's latest chain was of a history without it.

**Cause.** A shipper judged only its own chain. A restore needs a base of every founding group, takes a shard's groups in a timeline that all of them have, and takes splits in their order.

**Fix.** `OtherGroups` reads those three conditions from the store, and nothing is released until they hold. The chain records that, so a new leader need not read again.
Asking the other leaders would have been cheaper, but would not show nodes that have different stores under one path. Reading at every change of leader would hold orders for several calls to the store for each shard.

**Tests.** The first three of `UnevenBackupTest`.

**Cost.** With `backup-wait`, all shards answer 503 until the slowest one's base is in a new store. Splits and the reported lag wait for that too. One more field in a segment, which 0.4.0 ignores.
