package larkspur.replication;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import larkspur.platform.LoadMonitor;
import org.jspecify.annotations.Nullable;

/**
 * Has a node take the busy groups that are due to it one at a time, each once its loop has settled after the last. A new leader
 * loads the group's work, looks up every call that was in flight and runs code that it may not have compiled yet.
 */
final class LeadershipPacer {
    private static final int CALM_PULSES = RaftClock.PER_SECOND / 2;
    /** The nodes that lead meanwhile may be worse off than this one. */
    private static final int LONGEST_WAIT_PULSES = 3 * RaftClock.PER_SECOND;
    /** Until its other replicas have caught up their groups have no copy to spare, and leading would slow them down. */
    private static final int LONGEST_REPAIR_PULSES = 60 * RaftClock.PER_SECOND;
    /** A leader that has not handed over by then has its reasons, and another group gets the turn. */
    private static final int TURN_PULSES = RaftClock.PER_SECOND / 2;

    private final RaftClock pulse;
    private final LoadMonitor load;
    private final LeaderBalancer balancer;
    private final SequencedSet<Replica> queue = new LinkedHashSet<>();
    private @Nullable Replica invited;
    private long invitedAt;
    private long tookAt;

    LeadershipPacer(RaftClock pulse, LoadMonitor load, LeaderBalancer balancer) {
        this.pulse = pulse;
        this.load = load;
        this.balancer = balancer;
    }

    boolean hasInvited(Replica replica) {
        return replica.equals(invited);
    }

    void onPulse(Collection<Replica> replicas) {
        List<Replica> due = replicas.stream()
                .filter(Replica::needsTurn)
                .filter(replica -> balancer.mayTakeBack(replica, replicas))
                .toList();
        queue.retainAll(due);
        queue.addAll(due);
        if (invited != null && !queue.contains(invited)) {
            invited = null;
            tookAt = pulse.now();
        } else if (invited != null && pulse.now() - invitedAt >= TURN_PULSES) {
            queue.addLast(invited);
            invited = null;
        }
        long waited = pulse.now() - tookAt;
        boolean settled = waited >= (load.isSaturated() ? LONGEST_WAIT_PULSES : CALM_PULSES);
        boolean repairing = waited < LONGEST_REPAIR_PULSES && replicas.stream().anyMatch(Replica::isCatchingUp);
        if (invited == null && settled && !repairing && !queue.isEmpty()) {
            invited = queue.getFirst();
            invitedAt = pulse.now();
            balancer.noteInvitation();
            invited.tellLeader();
        }
    }
}
