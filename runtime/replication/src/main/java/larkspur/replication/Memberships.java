package larkspur.replication;

import java.util.List;
import java.util.stream.Stream;
import larkspur.replication.v1.Membership;

/** Questions about a {@link Membership}. */
public final class Memberships {
    private Memberships() {}

    public static List<Integer> members(Membership membership) {
        return Stream.concat(membership.getVotersList().stream(), membership.getLearnersList().stream())
                .toList();
    }

    /**
     * Those that may have gone on without one of the voters. One of two can promote a learner, and commit that with the learner alone.
     * Of three, no step leads on without two of them. A learner that has stood in is counted too, since it may know of starts that the third has missed.
     */
    static Stream<Integer> possibleVoters(Membership membership) {
        return (membership.getVotersCount() > 2 && !membership.hasAway()
                        ? membership.getVotersList()
                        : members(membership))
                .stream();
    }

    public static boolean includes(Membership membership, int node) {
        return membership.getVotersList().contains(node)
                || membership.getLearnersList().contains(node);
    }

    /** Whether the node is a member, or may yet vote again, and so must keep its replica. */
    static boolean needs(Membership membership, int node) {
        return includes(membership, node) || (membership.hasAway() && membership.getAway() == node);
    }

    /** Whether a voter is away, and does not count. */
    static boolean lacksAVoter(Membership membership) {
        return membership.hasAway() && !membership.getVotersList().contains(membership.getAway());
    }

    /** What it amounts to after the {@linkplain Returns return} of any voter that is away. No log holds this form. */
    static Membership withReturn(Membership membership) {
        if (!lacksAVoter(membership)) {
            return membership;
        }
        int away = membership.getAway();
        return membership.toBuilder()
                .addVoters(away)
                .clearLearners()
                .addAllLearners(membership.getLearnersList().stream()
                        .filter(node -> node != away)
                        .toList())
                .build();
    }

    /** One that is not later than a committed one is either history, or was never committed and never will be. */
    public static boolean isLater(Membership one, Membership other) {
        return !Positions.read(other.getPosition()).reaches(Positions.read(one.getPosition()));
    }
}
