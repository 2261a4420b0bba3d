# A learner brought a dropped write back after a restore

**Found by** reading [the commit's mark](bug-restore-revives-a-dropped-write.md), and then shown in the simulation and on real processes.

**How it showed.** A leader and its learner were cut off from the other two voters just as the learner was promoted. The nodes were frozen and copied, and the two voters went on. After the restore, 10 of 30 unanswered
orders existed that the shard had gone on without. A cancellation would come back in the same way.

**Cause.** The leader wrote on behind the promotion. It drops those writes at its next start, but the learner had them too. Its log said that it votes, so the start gates took it for the longest.

**Wrong guess.** That any learner would do. One that has not been promoted counts for no gate, and its extra entries are replaced.

**Fix.** A leader seals no write until a change of members has committed. By then another of the old voters has the promotion, so the two can't go on alone.

**Test.** `CommitMarkTest.andWithOneThatWentOnWithoutALeaderAndTheLearnerThatItHadJustPromoted`. On real processes none of 30 came back.

**Cost.** Each step of a move pauses the group's writes for two round trips, where it took one.
