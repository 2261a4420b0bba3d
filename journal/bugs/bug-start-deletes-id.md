# A start with its volume late deleted the cluster's id

**Found by** a model tester of the fix for the cluster's identity, which had caused it. With `log/` and `stores/` on a volume that came late, one failed
start left three intact nodes that belonged to no cluster, and advice that led to wiping them.

**Cause.** `DataFolder.identify` deleted the id and the map of a folder in which it saw no replica, so that such folders could not found the cluster again.

**Fix.** The map now says which groups have held data, which guards against that without deleting anything. Only an id with no map and no replica is dropped.
A `log/` or `stores/` that can't be listed stops the start. Test: `DataFolderTest.aStartWhileTheReplicasAreNotMountedDeletesNothing`.
