# `up` kept a key that had been taken out of cluster.json

**Found by** CI, where `UpSettingsIT.aKeyIsReplacedThroughAListInClusterJson` failed once: the removed key still worked.

**Cause.** `up` sends an edited list only while the cluster still has the last one. The code shows three ways to lose the edit, and the log does not say which one CI met. With a new `cluster_secret`, `up` could not open the cluster's list until the node had sealed it anew. A probe that timed out was passed over. An `up` that failed had already overwritten the last list.

**Fix.** `up` reads with the former secrets too, fails unless a node has compared edited keys, and keeps the last list in `last-secrets.properties` until then.

**Test.** `UpSettingsIT.aKeyThatWasTakenOutOfTheListIsRemovedThoughTheFirstUpFails` fails without the fix. The two races have no test that forces them.

## That fix kept the last list too late

A model tester found three more ways to lose the edit: an `up` with a new option that is refused, one that finds a port taken, and `restore`. Each wrote `secrets.properties` before the place in `up` that kept the last list.
By reading, the tester also saw that an `up` which fails after it has sent an edit keeps too old a list, so that the next removal is not sent.

Now the one method that writes that file keeps a copy whenever it replaces a key, so no caller can forget to. The copies pile up until an `up` has compared them with the cluster, and an edit is sent if the cluster has any of their lists.
`SecretsTest` and `UpSettingsIT` have the tests.
