package larkspur.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.replication.v1.Membership;
import larkspur.replication.v1.Return;
import larkspur.storage.GroupLog;
import larkspur.storage.SharedLog;

/**
 * The returns of a group's absent voters that this node knows of.
 *
 * <p>While a voter is {@linkplain Membership#getAway away}, a start asks the learner in its place, so that voter must count for nothing. If
 * a second voter then dies, no change of members can let it back in. The learner can: once it has recorded the return, it sends every
 * start to that voter too. tests/models/membership.pml checks this, and journal/stand-ins.md says why nothing less will do.
 *
 * <p>Like an {@linkplain Epochs epoch}, a return is stored as the term of a log that has no entries.
 */
final class Returns {
    private final SharedLog log;
    private final String store;
    private final Map<Integer, Integer> terms = new HashMap<>();

    Returns(SharedLog log, String store) {
        this.log = log;
        this.store = store;
    }

    /** Returns whether that is news. */
    boolean learn(int learner, int term) {
        boolean isNews = term > termAt(learner);
        if (isNews) {
            terms.put(learner, term);
            log.group(nameOf(learner)).vote(term, GroupLog.NO_VOTE);
        }
        return isNews;
    }

    /** Whether the membership has a voter that is away, and is not known to have returned. */
    boolean awaits(Membership membership) {
        return Memberships.lacksAVoter(membership)
                && termAt(membership.getLearners(0)) < membership.getPosition().getTerm();
    }

    /** With the voter that is away among its voters, if that one has returned. */
    Membership appliedTo(Membership membership) {
        return awaits(membership) ? membership : Memberships.withReturn(membership);
    }

    List<Return> recordedBy(Stream<Integer> learners) {
        return learners.distinct()
                .map(learner -> Return.newBuilder()
                        .setLearner(learner)
                        .setTerm(termAt(learner))
                        .build())
                .filter(known -> known.getTerm() > 0)
                .toList();
    }

    private int termAt(int learner) {
        return terms.computeIfAbsent(learner, _ -> log.termOf(nameOf(learner)));
    }

    private String nameOf(int learner) {
        return store + "@<" + learner;
    }
}
