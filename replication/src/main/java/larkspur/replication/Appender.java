package larkspur.replication;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import larkspur.replication.v1.Raft;
import larkspur.storage.GroupLog;

/**
 * Fills a leader's appends from the log on disk. MicroRaft decides when to send, but it keeps only a few entries and would
 * offer a snapshot for any older one, and it bounds a batch by count alone.
 */
final class Appender {
    static final int MOST_ENTRIES = 256;

    private static final int ENOUGH_BYTES = 512 << 10;

    private final GroupLog log;
    /** Followers that owe a reply. They get no more entries until they give one, so a dead node costs no reads. */
    private final Set<Integer> silent = new HashSet<>();

    Appender(GroupLog log) {
        this.log = log;
    }

    void heardFrom(int follower) {
        silent.remove(follower);
    }

    Raft.Append.Builder append(int follower, long nextIndex, Raft.Echo echo) {
        long previous = Math.max(nextIndex - 1, log.base().index());
        Raft.Append.Builder append = Raft.Append.newBuilder()
                .setEcho(echo)
                .setPrevious(Positions.write(log.positionOf(previous)))
                .setOldest(previous == log.base().index());
        if (previous == nextIndex - 1 && previous < log.lastIndex() && silent.add(follower)) {
            long last = Math.min(log.lastIndex(), previous + MOST_ENTRIES);
            long bytes = 0;
            for (long index = nextIndex; index <= last && bytes < ENOUGH_BYTES; index++) {
                ByteString effects = log.read(index);
                bytes += effects.size();
                append.addEntries(Raft.Entry.newBuilder()
                        .setTerm(log.positionOf(index).term())
                        .setEffects(effects));
            }
        }
        return append;
    }
}
