package larkspur.replication;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntPredicate;
import larkspur.replication.v1.Raft;
import larkspur.storage.GroupLog;
import larkspur.storage.Position;
import org.jspecify.annotations.Nullable;

/**
 * Fills a leader's appends from the log on disk, and decides which are worth sending. MicroRaft keeps only a few entries and
 * would offer a snapshot for any older one, bounds a batch by count alone, and waits for each reply before it sends more. Here
 * an entry leaves in the tick that seals it. A follower that misses one rejects the next, or the next heartbeat.
 */
final class Appender {
    static final int MOST_ENTRIES = 256;
    private static final int ENOUGH_BYTES = 512 << 10;
    private static final int LONG_HISTORY_ENTRIES = 2048;
    /** Only a snapshot is measured against the room that a joiner has. */
    private static final int LONG_HISTORY_BYTES = 1 << 20;
    /** A follower that owes a reply for this many entries gets no more, so a dead node costs no reads. */
    private static final int MOST_UNANSWERED = 8;
    /** Or for as many appends, within this size. With one append a round trip, a slow follower would never catch up. */
    private static final int MOST_UNANSWERED_BYTES = 2 << 20;

    private record Batch(long lastIndex, long bytes) {}

    /** What a follower has been sent in this term, since it was last rewound. */
    private static final class Sent {
        long firstFlow;
        long index;
        long query;
        final Queue<Batch> unanswered = new ArrayDeque<>();

        boolean hasRoom(long nextIndex) {
            while (!unanswered.isEmpty() && unanswered.element().lastIndex < nextIndex) {
                unanswered.remove();
            }
            return index - nextIndex < MOST_UNANSWERED - 1
                    || (unanswered.size() < MOST_UNANSWERED
                            && unanswered.stream().mapToLong(Batch::bytes).sum() < MOST_UNANSWERED_BYTES);
        }
    }

    private final GroupLog log;
    private final IntPredicate isLearner;
    private final Map<Integer, Sent> sent = new HashMap<>();
    private int term;
    /** Numbers the appends. A reply echoes the number. */
    private long lastFlow;

    Appender(GroupLog log, IntPredicate isLearner) {
        this.isLearner = isLearner;
        this.log = log;
    }

    /**
     * The follower has rejected an append. False if an earlier rewind has dealt with it: one loss has every append behind it
     * rejected. Going back for each would send copies that start below the follower's commit index, which MicroRaft drops
     * whole, and each drop would be a new loss.
     */
    boolean rewind(int follower, Raft.Echo rejected) {
        Sent to = sent.get(follower);
        return to != null && rejected.getFlow() >= to.firstFlow && sent.remove(follower, to);
    }

    /** A node that joins again may have deleted all that it was sent. */
    void forget(int follower) {
        sent.remove(follower);
    }

    /** The entry after which a follower is served from the log. A blank one gets rows instead of a long history, and at a set rate. */
    long oldestFor(int follower, long nextIndex) {
        // A learner may yet refuse the store, so all of its history counts. Its request then brings a first checkpoint
        // about.
        long historyEnd = isLearner.test(follower) ? log.lastIndex() : log.checkpointIndex();
        boolean rows =
                nextIndex == 1 && (historyEnd > LONG_HISTORY_ENTRIES || log.bytesUpTo(historyEnd) > LONG_HISTORY_BYTES);
        return Math.max(log.base().index(), rows ? Math.max(1, log.checkpointIndex()) : 0);
    }

    /** A heartbeat for a learner that is to hold no data. Every log matches it, and it commits nothing. */
    Raft.Append.Builder withoutEntries(int learner, long query) {
        forget(learner);
        return Raft.Append.newBuilder()
                .setEcho(RaftMessages.echo(query, ++lastFlow))
                .setPrevious(Positions.write(Position.START));
    }

    /** Null if it would only bring news of a commit, which can wait for the next entry or heartbeat. */
    Raft.Append.@Nullable Builder append(int follower, long nextIndex, long query, boolean heartbeat) {
        if (term != log.term()) {
            term = log.term();
            sent.clear();
        }
        // A follower that is fetching a snapshot is probed again soon, as the log may go on from it only for a moment.
        boolean probe = !sent.containsKey(follower);
        Sent to = sent.computeIfAbsent(follower, _ -> new Sent());
        if (probe) {
            to.firstFlow = lastFlow + 1;
        }
        to.index = Math.max(to.index, nextIndex - 1);
        long oldest = oldestFor(follower, nextIndex);
        long previous = Math.max(to.index, oldest);
        boolean hasEntries = previous == to.index && previous < log.lastIndex() && to.hasRoom(nextIndex);
        if (!hasEntries && !probe && !heartbeat && query <= to.query) {
            return null;
        }
        to.query = query;
        Raft.Append.Builder append = Raft.Append.newBuilder()
                .setEcho(RaftMessages.echo(query, ++lastFlow))
                .setPrevious(Positions.write(log.positionOf(previous)))
                .setOldest(previous == oldest)
                .setPresumedBlank(nextIndex == 1);
        long last = hasEntries ? Math.min(log.lastIndex(), previous + MOST_ENTRIES) : to.index;
        long bytes = 0;
        for (; to.index < last && bytes < ENOUGH_BYTES; to.index++) {
            ByteString effects = log.read(to.index + 1);
            if (bytes > 0 && effects.size() > ENOUGH_BYTES) {
                break;
            }
            bytes += effects.size();
            append.addEntries(Raft.Entry.newBuilder()
                    .setTerm(log.positionOf(to.index + 1).term())
                    .setEffects(effects));
        }
        if (hasEntries) {
            to.unanswered.add(new Batch(to.index, bytes));
        }
        return append;
    }
}
