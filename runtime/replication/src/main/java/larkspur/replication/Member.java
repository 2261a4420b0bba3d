package larkspur.replication;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.stream.Stream;
import larkspur.replication.v1.Membership;

/** A node, as MicroRaft names it. */
record Member(int node) implements RaftEndpoint {
    /** MicroRaft stops a node that is not a member, so one that has yet to join, or has been removed, is shown as a learner. */
    static RaftGroupMembersView view(Membership membership, int self, long number) {
        return RaftMessages.MODEL
                .createRaftGroupMembersViewBuilder()
                .setLogIndex(number)
                .setMembers(endpoints(Stream.concat(Memberships.members(membership).stream(), Stream.of(self))))
                .setVotingMembers(endpoints(membership.getVotersList().stream()))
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
