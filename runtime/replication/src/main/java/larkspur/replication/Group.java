package larkspur.replication;

import java.util.List;
import larkspur.replication.v1.Membership;

/** A group as this node sees it: who its members are, and who they should be. */
final class Group {
    private final GroupId id;
    private final String name;
    private final int self;
    private final MembershipLog roster;
    private final Returns returns;
    private Assignment assignment;

    Group(GroupId id, Assignment assignment, Host host) {
        this.id = id;
        this.name = id.toString();
        this.self = host.machine.node();
        this.returns = new Returns(host.log, name);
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
                && !Memberships.needs(members(), self);
    }

    /** False for a stand-in, also once it is about to leave. */
    boolean isToHoldData(int node) {
        return assignment.home().contains(node) || members().getVotersList().contains(node);
    }

    /** Those that quorums are counted in. Until a change has committed, a start may ask only the learner from before it, who must know of a return too. */
    Membership members() {
        Membership latest = roster.effective();
        return latest.hasAway() && !returns.awaits(roster.committed()) ? returns.appliedTo(latest) : latest;
    }

    Returns returns() {
        return returns;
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
