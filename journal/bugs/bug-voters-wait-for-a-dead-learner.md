# After a power cut, three voters wait for a learner that stays off

**Found by** a model tester, on real processes. It is open.

**How it shows.** All nodes lose power while a joiner is being sent a shard, and the joiner does not return. The shard stays closed although its three voters run, and `nodes gone` is refused. A stand-in on an empty folder opens it.

**Cause.** A start gate asks learners too, since one may have been promoted.

**Why the plain fix is wrong.** It seems enough to skip the learner once both other voters have answered, and neither holds a promotion. But A may have promoted D and sent that entry to D alone.
D stands, and A votes for it and then loses its disk. B and C know of neither the entry nor the term, so A would vote again in that term, for B. With C's vote D leads too. This is an argument, and was not run in the model.

**Left to try.** `nodes gone` could be allowed for a node that every voter's answer shows as a learner, since no commit can rest on it. That needs a directory, which may itself be the group that waits.

**Test.** `ThirdMemberTest.threeVotersGoOnAfterAPowerCutWithoutTheirLearner` is expected to fail.
