# A merge that only seems to fit stalls its groups

**Found by** an independent model tester of the fixes to storage, by reading. We showed it on the real engine with a simulated disk, and not on real processes.

**Cause.** Dead bytes are estimated, from a sample and from each deleted range, and may be too many. A merge then seems to fit, fills the disk, fails, and seems to fit again. On a short disk the node says all the while
that room is being made, and for that its groups wait even if their other nodes have room.

**Fix.** A merge that fails remembers by how much it had outgrown the estimate. That is added until one succeeds, so it counts as fitting again only once there is more room, or more has died.

A tester of this fix suspected that the correction could go stale. It did, if a checkpoint came just as the merge that succeeded began: that merge was then not of all files, and a later one that fitted was not tried. Any merge
that reaches the oldest file now ends the correction (`aMergeCountsAsFittingAgainOnceTheFilesThatOutgrewAnEstimateAreMerged`).

**Test.** `MergesTest.aMergeThatOutgrewItsEstimateNoLongerCountsAsFitting`. **Cost.** None. A restart forgets the correction, which costs one more try.
