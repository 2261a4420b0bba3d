# A former member sent a sound voter back to its start gate

**Found by** an independent model tester of the record of requests, on real processes.

**How it showed.** A drained node got a new disk, and later entered its old groups again, whose members had all changed. One of those members failed, and orders went on. Then a node that had been repaired away
was started, and up to four of seven groups stopped until the failed one was back. The log spoke of another process as the same node, though there was none.

**Cause.** The node's [epochs](../two-processes.md) began again at 1, and no member knew of its earlier ones. The former member did, and called the running process superseded. A new gate waits for every peer.

**Fix.** An epoch's count is at least 256 times the group's plan. A node enters a group again only under a later plan, so its new epochs are above its old ones. Safety asks only that epochs rise.

**Not taken.** Ignoring a former member's word. It also passes the old epoch on in its answers, and may become a member again.

**Test.** `MishapsTest.aFormerMemberDoesNotUnseatANodeThatCameBackOnANewDisk`. It cost nothing, and the format is the same.

**Not covered.** A node that had started over 256 times for each version of the map between the two plans is still sent back to its gate once, as is any after four million versions.
