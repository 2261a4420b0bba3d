# `check-provider` failed a sound adapter after 72 runs

**Found by** a model tester (K105).

**How it showed.** The 73rd run against one simulator failed with "the answer is larger than 262144 bytes".

**Cause.** Each run leaves 26 fences for good, and one rule listed all fences to learn whether a cluster has one.

**Fix.** If the list is too large, the check asks by the hexadecimal digits with which a cluster's id can begin. That takes at most 32 more requests, however many runs there were, and the 73rd run passes.
Pages would have changed the contract, and left every existing adapter failing.

**Tests.** `CheckProviderTest.theFencesOfManyEarlierRunsNeitherFailASoundAdapterNorHideAClusters`.

**Cost.** None. A founder that knows of no answered call also lists all fences when a region gets a new address. It reads up to 16 MiB, or some 4,000 runs, and is unchanged.

**A later case.** A model tester read that a listed caller whose fence is `null` counted as a cluster's fence, so that a sound adapter failed. Such entries are now left out. The test is `CheckProviderTest.aClustersCallerThatHasNoFenceFailsNoSoundAdapter`.
