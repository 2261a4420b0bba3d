package larkspur.replication;

import java.util.List;
import larkspur.replication.v1.Membership;

/** A group as this node sees it: who its members are, and who they should be. */
final class Group {
    private final GroupId id;
    private final String name;
    private final int self;
    private final MembershipLog roster;
    private Assignment assignment;

    Group(GroupId id, Assignment assignment, int self) {
        this.id = id;
        this.name = id.toString();
        this.self = self;
        this.assignment = assignment;
        this.roster = new MembershipLog(assignment.recorded());
    }

    void assign(Assignment latest) {
        assignment = latest;
        roster.learn(latest.recorded());
    }

    /** Whether another node holds all that was committed before this one last stopped. */
    boolean hasPeers() {
        return !assignment.recorded().getVotersList().equals(List.of(self));
    }

    /** Whether it has been voted out and is not wanted back, and the map says where the group has gone. */
    boolean isDismissed() {
        return !assignment.names(self)
                && !Memberships.isLater(roster.committed(), assignment.recorded())
                && !Memberships.includes(members(), self);
    }

    /** False for a stand-in, also once it is about to leave. */
    boolean isToHoldData(int node) {
        return assignment.home().contains(node) || members().getVotersList().contains(node);
    }

    Membership members() {
        return roster.effective();
    }

    GroupId id() {
        return id;
    }

    String name() {
        return name;
    }

    int self() {
        return self;
    }

    MembershipLog roster() {
        return roster;
    }

    Assignment assignment() {
        return assignment;
    }
}
