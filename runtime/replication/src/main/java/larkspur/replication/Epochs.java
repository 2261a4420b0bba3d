package larkspur.replication;

import java.util.random.RandomGenerator;
import larkspur.storage.GroupLog;
import larkspur.storage.SharedLog;

/**
 * The latest epoch of each of a group's nodes that this node knows of, its own too. A replica takes a new epoch each time that
 * it goes through the {@link StartGate}, and so epochs put in order the processes that claim one node's number.
 *
 * <p>An epoch is a count in its upper half and a random number in its lower, since a copied folder clones the count. It is
 * stored as the term and the vote of a log that has no entries, and so is durable before the next message leaves.
 */
final class Epochs {
    /** Earlier than any epoch. A node of the first release sends this, as it takes none. */
    static final long NONE = 0;

    /** Only the process that forked a replica has this one. */
    static final long FIRST = epoch(1, 0);

    /** More starts than a replica usually sees under one plan. */
    private static final int COUNTS_PER_PLAN = 256;
    /** Leaves room for the starts that follow. */
    private static final long LAST_COUNT_TO_LEAP_TO = 1 << 30;

    private final SharedLog log;
    private final Group group;

    Epochs(SharedLog log, Group group) {
        this.log = log;
        this.group = group;
    }

    long latest(int node) {
        return latest(log, group.name(), node);
    }

    static long latest(SharedLog log, String store, int node) {
        return epochIn(recordOf(log, store, node));
    }

    /** The latest epoch in which the node is known to have passed its gate and its check. A start that never did can have forgotten nothing. */
    long tookPartIn(int node) {
        return epochIn(partRecordOf(node));
    }

    void noteTakingPart(int node) {
        noteTakingPart(node, latest(node));
    }

    void noteTakingPart(int node, long epoch) {
        if (epoch > tookPartIn(node)) {
            partRecordOf(node).vote(countOf(epoch), (int) epoch);
        }
    }

    private GroupLog partRecordOf(int node) {
        return recordOf(log, group.name() + "@", node);
    }

    private static long epochIn(GroupLog record) {
        return record.term() == 0 ? NONE : epoch(record.term(), record.votedFor());
    }

    /** Returns whether the epoch is later than the one that was known. */
    boolean raise(int node, long epoch) {
        if (epoch <= latest(node)) {
            return false;
        }
        recordOf(log, group.name(), node).vote(countOf(epoch), (int) epoch);
        return true;
    }

    /**
     * Takes an epoch for this node that is later than all that it is known to have had. It also leaps with the group's plan. A node
     * that enters a group again on a new disk may meet no member that knew it, and a former one would later send it back to its gate.
     */
    long takeNext(RandomGenerator random) {
        int byPlan = (int) Math.min(
                LAST_COUNT_TO_LEAP_TO, COUNTS_PER_PLAN * group.assignment().plan());
        long next = epoch(Math.max(byPlan, countOf(latest(group.self())) + 1), random.nextInt());
        raise(group.self(), next);
        return next;
    }

    /** Takes the earliest epoch that there is, which gives way to every other. */
    long takeFirst() {
        raise(group.self(), FIRST);
        return FIRST;
    }

    private static GroupLog recordOf(SharedLog log, String store, int node) {
        return log.group(store + "@" + node);
    }

    private static long epoch(int count, int tieBreak) {
        return ((long) count << Integer.SIZE) | Integer.toUnsignedLong(tieBreak);
    }

    private static int countOf(long epoch) {
        return (int) (epoch >>> Integer.SIZE);
    }
}
