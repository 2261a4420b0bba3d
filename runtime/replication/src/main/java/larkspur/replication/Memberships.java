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
     * Of three, no step leads on without two of them.
     */
    static Stream<Integer> possibleVoters(Membership membership) {
        return (membership.getVotersCount() > 2 ? membership.getVotersList() : members(membership)).stream();
    }

    public static boolean includes(Membership membership, int node) {
        return membership.getVotersList().contains(node)
                || membership.getLearnersList().contains(node);
    }

    /** One that is not later than a committed one is either history, or was never committed and never will be. */
    public static boolean isLater(Membership one, Membership other) {
        return !Positions.read(other.getPosition()).reaches(Positions.read(one.getPosition()));
    }
}
