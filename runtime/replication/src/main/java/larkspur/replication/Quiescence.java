package larkspur.replication;

import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Lets a replica of an idle group skip its pulses. The leader marks its appends as quiescent, and from then on any word between two
 * {@linkplain Contacts nodes} counts as that group's heartbeat, or as the answer to it. A node's silence wakes its groups, whose timeouts
 * then run from its last word, so a failover takes no longer. Only timers are touched, on which Raft's safety does not depend.
 * See journal/idle-groups.md.
 */
final class Quiescence {
    /** For so long the leader's appends say that the group is quiescent, before it relies on the followers knowing. */
    private static final int NOTICE_PULSES = RaftClock.PER_SECOND;

    /** How long a node's word counts for one of its replicas, which may have stopped by itself. */
    private static final int TRUST_PULSES = 2 * RaftClock.PER_ROUND + NOTICE_PULSES;

    private static final long NEVER = Long.MAX_VALUE;

    private final RaftClock pulse;
    private final Contacts contacts;

    /** The nodes whose word counts: a follower's leader, or a leader's followers. */
    private List<Integer> trusted = List.of();

    private long trustedUntil;
    private long idleSince = NEVER;
    private long idleAtIndex;
    private long asleepInRound = NEVER;

    Quiescence(RaftClock pulse, Contacts contacts) {
        this.pulse = pulse;
        this.contacts = contacts;
    }

    boolean isAsleep() {
        return pulse.round() == asleepInRound && isTrusting();
    }

    /** Whether this leader's appends say that the group is quiescent. */
    boolean isAnnounced(long lastIndex) {
        return idleSince != NEVER && lastIndex == idleAtIndex;
    }

    /** Ends any sleep, and passes on for how many pulses each trusted node has been silent. */
    void wake(ObjLongConsumer<Integer> heardAgo) {
        asleepInRound = NEVER;
        if (isTrusting()) {
            trusted.forEach(node -> heardAgo.accept(node, contacts.silentPulses(node)));
        }
    }

    boolean isTrusting() {
        return pulse.now() < trustedUntil;
    }

    /** From now on only the group's own messages count. */
    void end() {
        trustedUntil = 0;
        idleSince = NEVER;
        asleepInRound = NEVER;
    }

    /** The same, if this node's word counted. */
    void distrust(int node) {
        if (isTrusting() && trusted.contains(node)) {
            end();
        }
    }

    void trust(List<Integer> nodes) {
        trusted = nodes;
        trustedUntil = pulse.now() + TRUST_PULSES;
    }

    /** Call it at each pulse at which a leader has nothing to do. */
    void noteIdleLeader(long lastIndex, Followers followers) {
        if (!isAnnounced(lastIndex)) {
            end();
            idleSince = pulse.now();
            idleAtIndex = lastIndex;
        }
        List<Integer> nodes = followers.nodes();
        nodes.forEach(node -> contacts.keepInTouch(node, TRUST_PULSES));
        if (followers.haveAllAnsweredSince(Math.max(idleSince + NOTICE_PULSES, pulse.now() - TRUST_PULSES))) {
            trust(nodes);
        } else {
            trustedUntil = 0;
        }
    }

    /** All of a node's replicas wake as the next round begins, for one heartbeat of their own. So those share packets. */
    void sleepIfTrusting() {
        if (isTrusting() && trusted.stream().noneMatch(contacts::isSuspected)) {
            asleepInRound = pulse.round();
        }
    }
}
