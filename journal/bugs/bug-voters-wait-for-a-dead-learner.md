# After a power cut, three voters wait for a learner that stays off

**Found by** a model tester, on real processes. It is fixed from cluster version 5.

**How it shows.** All nodes lose power while a joiner is being sent a shard, and the joiner does not return. The shard stays closed although its three voters run, and `nodes gone` is refused. A stand-in on an empty folder opens it.

**Cause.** A start gate asks learners too, since one may have been promoted.

**Why the plain fix is wrong.** It seems enough to skip the learner once both other voters have answered, and neither holds a promotion. But A may have promoted D and sent that entry to D alone.
D stands, and A votes for it and then loses its disk. B and C know of neither the entry nor the term, so A would vote again in that term, for B. With C's vote D leads too. Spin finds that in 94,000 states.

**Fix.** As one of four voters D needs B or C for anything, and both have answered A. So they tell it. A replica that answers a starting peer takes back the tickets of all that it does not know as voters.
D must fetch a new one, learns A's new epoch with it, and drops A's vote and acknowledgements. A gate then need not wait for a learner beside three voters. It still does beside two, or if any answer shows that node as a voter.

A learner can now miss a start, and [a third member must know every epoch](../third-member.md). So it is not promoted, and no voter leaves beside it, until its answer shows that it does.

**Not chosen.** Allowing `nodes gone` needs a directory, which may be the group that waits. Epochs in every acknowledgement would cost each order. Taking back every peer's ticket would stall the working majority at each restart.

**The model.** Each row begins with three voters and a learner, and has two terms unless it says otherwise.

| Faults | Changes, writes | States | Result |
|---|---|---|---|
| A lost disk | 2, 1 | 40 million | Holds |
| A lost disk, and three terms | 1, 0 | 4.6 million | Holds |
| A lost disk, a restart, and a pause between two answers | 1, 0 | 20 million | Holds |
| A lost disk, without the new ticket or without dropping the vote | 1, 0 | 0.1 million | Two leaders in a term |
| A twin, and a second lost disk | 1, 0 | 6.7 million | Holds |

The last row failed at first: the replaced process voted for D after its successor had started. The model's ticket had told D only of votes that it already held. The code's always carries the epoch, and so does the model's now.

**Tests.** `ThirdMemberTest.threeVotersGoOnAfterAPowerCutWithoutTheirLearner` was an expected failure. `HiddenPromotionTest` plays the story above, and fails without either part of the rule.
`ThirdMemberTest.aLearnerThatMissedARestart…` fails without the guard on changes. `power_cut_in_a_join.py` passed on real processes.

A joiner that has been promoted is a voter, and is [waited for like any other](bug-45-restart-beside-a-dead-peer.md).
