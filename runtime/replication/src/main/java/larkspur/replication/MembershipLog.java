package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.NavigableMap;
import java.util.TreeMap;
import larkspur.platform.StorageFailure;
import larkspur.replication.v1.Membership;
import larkspur.storage.Effect;
import larkspur.storage.Effects;
import larkspur.storage.GroupLog;
import larkspur.storage.Key;
import larkspur.storage.Rows;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of its group's members. A membership is an entry that writes one row, so checkpoints and snapshots
 * carry it like any other. As in Raft it holds from when it is appended, and no longer once it is replaced.
 */
final class MembershipLog {
    private static final Key ROW = Key.of(ByteString.copyFrom(new byte[] {0}));

    /** Those in the log that are not known to be committed, by index. */
    private final NavigableMap<Long, Membership> logged = new TreeMap<>();

    private Membership committed;

    MembershipLog(Membership committed) {
        this.committed = committed;
    }

    static ByteString entryOf(Membership membership) {
        return Effects.putOf(ROW, membership.toByteString());
    }

    static Effect removal() {
        return new Effect(Effect.Kind.DELETE, ROW, ByteString.EMPTY);
    }

    /** Whether the entry is neither the empty one that begins a term nor a membership. */
    static boolean isWrite(ByteString entry) {
        return !entry.isEmpty() && Effects.soleValue(entry, ROW) == null;
    }

    /** Reads what rows that were just opened hold, and the log that goes on from them. */
    void load(Rows rows, GroupLog log) {
        // Without its row it is like an empty disk, which learns the members at the start gate.
        Membership stored = rows.areLost() ? null : parse(rows.database().get(ROW));
        if (stored != null) {
            learn(stored);
        }
        logged.clear();
        for (long index = rows.checkpoint().index() + 1; index <= log.lastIndex(); index++) {
            appended(index, log.read(index));
        }
        committedUpTo(log.knownCommitted());
    }

    /** The entry replaces any at or after its index. Returns whether it is a membership. */
    boolean appended(long index, ByteString entry) {
        if (!logged.isEmpty()) {
            logged.tailMap(index, true).clear();
        }
        Membership membership = parse(Effects.soleValue(entry, ROW));
        if (membership != null) { // A leader changes the members only when all before is committed.
            committedUpTo(index - 1);
            logged.put(index, membership);
        }
        return membership != null;
    }

    void committedUpTo(long index) {
        while (!logged.isEmpty() && logged.firstKey() <= index) {
            learn(logged.pollFirstEntry().getValue());
        }
    }

    /** Takes a committed membership, from wherever it is known. The log need not have reached it. */
    void learn(Membership membership) {
        if (Memberships.isLater(membership, committed)) {
            committed = membership;
        }
    }

    /** The latest that is known to be committed. */
    Membership committed() {
        return committed;
    }

    /** The one that quorums are counted in. */
    Membership effective() {
        Membership last = logged.isEmpty() ? committed : logged.lastEntry().getValue();
        return Memberships.isLater(last, committed) ? last : committed;
    }

    private static @Nullable Membership parse(@Nullable ByteString row) {
        try {
            return row == null ? null : Membership.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read a group's membership", e);
        }
    }
}
