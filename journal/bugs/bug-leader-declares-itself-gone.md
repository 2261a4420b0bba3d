# The directory's leader declared itself gone

**Found by** seed 2110375, in a model developer's sweep.

**How it showed.** An operator's `gone` passed its check while the node was paused. The node then became the directory's leader, carried the request out, and halted before any other
node had the news. A second disk was lost meanwhile, and its stand-in waited for a node that would not start again.

**Cause.** Only the node that takes the request checks that the other is silent, and the request may be on its way for seconds.

**Fix.** The leader refuses to declare itself gone. Test: `DirectoryTest.theDirectorysLeaderDoesNotDeclareItselfGone`.
