# A charge that the nodes had forgotten was made again (K1, K7)

**Found by** model testers.

**How it showed.** A key was charged twice after it was dropped at the end of its window, after all nodes were resumed from snapshots of their memory, and after `recover --forget-lost-orders`.

**Cause.** The repeat made a new order with new keys for its calls. The adapter stored both orders' `client_key_digest`, and never compared them.

**Fix.** [The last guard](../last-guard.md). The second order is cancelled with the reason `duplicate`. A resumed shard closes instead, and `recover` brings its lost orders back.

**Tests.** `nodesThatAreResumedFromSnapshotsOfTheirMemoryChargeAKeyOnce` and `aKeyThatIsRepeatedLongAfterItsOrderWasArchivedIsChargedOnce` were expected to fail, and pass unchanged. `DuplicatesTest` and `LastGuardTest` are new.
On real processes, `last-guard/forgotten_keys.py` has the dropped key and the order that was given up. No real node has been resumed from a snapshot.

**Cost.** Up to two locks and two queries in the transaction before each hold, reservation and booking, and one index.

**What is left.** A dropped key still gets a second order, as [bug 15](bug-15-keys-expire.md) proves for bounded records. Resumed nodes now [compare their position with the providers'](../gaps-in-a-history.md#resumed-nodes-close), and close. They can call for 10 s first, and a shorter rollback can go unseen.
