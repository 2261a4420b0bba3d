# After a start on old folders, the right disks were called old

**Found by** a model tester, on real processes. It is B18.

**How it showed.** One node lost power a moment before the other two, which accepted one more order. Those two came back on old folders, and the shard closed, as it should. The operator mounted the right disks, as the runbook says.
`/readyz` then called those disks old and advised a mark, after which the order was lost. In other runs a right disk's node exited with 78, or stayed `catching up` for good.

**Cause.** The refused start changed no witness, but it left five things on sound disks, and each was held against the right ones: entries of a later term, later epochs of the two nodes, its cold start in the map, a new era of the directory, and changes of members.

**Fix.** [A start that has not passed its check leaves nothing that counts](../unchecked-starts.md).

**Tests.** The first 17 cases of `RightDisksTest` all failed without the fix. `unchecked-start.pml` has the rule.

**Cost.** A shard that waits for its check, or has been refused, gets no stand-in, move or repair until it opens or its recovery begins. The replicas that give way are copied anew, and the shard has fewer copies meanwhile.
Each write before the check stores one more small row, and an answer at a gate has one more field. Release 0.6.0 passes over both, so neither waits for a cluster version.
