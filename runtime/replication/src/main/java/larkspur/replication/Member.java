package larkspur.replication;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.stream.Stream;
import larkspur.replication.v1.Membership;

/** A node, as MicroRaft names it. */
record Member(int node) implements RaftEndpoint {
    /**
     * MicroRaft counts plain majorities. So one of a joint change's pair shows it a fifth voter, which says whatever both of the pair have said.
     * The other two voters need no such help, since every quorum with one of them has three nodes.
     */
    static final Member PAIR = new Member(-2);

    /** MicroRaft stops a node that is not a member, so one that has yet to join, or has been removed, is shown as a learner. */
    static RaftGroupMembersView view(Membership membership, int self, long number) {
        List<Integer> pair = membership.getPairList().contains(self) ? List.of(PAIR.node) : List.of();
        return RaftMessages.MODEL
                .createRaftGroupMembersViewBuilder()
                .setLogIndex(number)
                .setMembers(endpoints(Stream.of(Memberships.members(membership), pair, List.of(self))
                        .flatMap(List::stream)))
                .setVotingMembers(endpoints(Stream.concat(membership.getVotersList().stream(), pair.stream())))
                .build();
    }

    private static List<RaftEndpoint> endpoints(Stream<Integer> nodes) {
        return nodes.distinct().<RaftEndpoint>map(Member::new).toList();
    }

    static int nodeOf(RaftEndpoint endpoint) {
        return ((Member) endpoint).node;
    }

    @Override
    public Object getId() {
        return node;
    }
}
