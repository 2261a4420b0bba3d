# One long merge stops every shard of a node

**Found by** an independent model reviewer of storage, with slow reads standing in for a very large store.

**How it showed.** One store reached 65 files, and within 45 s all shards of the node answered 503. Nothing was logged.

**Cause.** A store with 64 files made the node's one checkpoint thread wait for its one merge thread. No store could then checkpoint, and each stopped applying at twice its memory limit.

**Fix.** Nothing waits for a merge. A store with 32 files has its newest ones merged on a second thread, up to 1 GiB at a time, also while its own older files are being merged. At 64 files merges stop resting.

**Tests.** The two cases of `MergesTest` whose names begin with `checkpointsGoOn`.

**Cost.** One more thread, which is idle unless files pile up. If both threads are held up, files go on piling up and reads slow down.
