# `up` kept a key that had been taken out of cluster.json

**Found by** CI, where `UpSettingsIT.aKeyIsReplacedThroughAListInClusterJson` failed once: the removed key still worked.

**Cause.** `up` sends an edited list only while the cluster still has the last one. The code shows three ways to lose the edit, and the log does not say which one CI met. With a new `cluster_secret`, `up` could not open the cluster's list until the node had sealed it anew. A probe that timed out was passed over. An `up` that failed had already overwritten the last list.

**Fix.** `up` reads with the former secrets too, fails unless a node has compared edited keys, and keeps the last list in `last-secrets.properties` until then.

**Test.** `UpSettingsIT.aKeyThatWasTakenOutOfTheListIsRemovedThoughTheFirstUpFails` fails without the fix. The two races have no test that forces them.
