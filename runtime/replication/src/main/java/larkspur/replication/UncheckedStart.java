package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Optional;
import java.util.stream.LongStream;
import larkspur.platform.StorageFailure;
import larkspur.replication.v1.LogPosition;
import larkspur.replication.v1.UncheckedWrite;
import larkspur.storage.Draft;
import larkspur.storage.Effect;
import larkspur.storage.Effects;
import larkspur.storage.GroupLog;
import larkspur.storage.Key;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The entries at the end of a log that a cold start has added without {@linkplain Store.Standing passing its check}. Nobody has been told of them.
 * If the start was made on old folders, they would still win every election against the right disks, so a replica that has them gives way.
 *
 * <p>Each write of such a start says so itself. So any other write ends it, whichever release made that.
 *
 * @param before the last entry from before the start
 * @param firstTerm that of the entry after it
 * @param name see {@link UncheckedWrite#getName}
 */
record UncheckedStart(Position before, int firstTerm, long name, boolean refused) {
    private static final long NO_NAME = 0;
    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'u'});
    private static final Key ROW = Key.of(KEY);

    static Optional<UncheckedStart> atEndOf(GroupLog log, Rows rows) {
        Optional<UncheckedStart> leap = Optional.empty();
        for (long index = log.lastIndex(); index > log.base().index(); index--) {
            ByteString entry = log.read(index);
            if (!entry.isEmpty()) {
                UncheckedWrite row = rowIn(entry);
                return row.hasPosition() ? Optional.of(of(row)) : leap;
            }
            Position before = log.positionOf(index - 1);
            int term = log.positionOf(index).term();
            if (term - before.term() >= StartGate.TERM_LEAP) {
                leap = Optional.of(new UncheckedStart(before, term, NO_NAME, false));
            }
        }
        UncheckedWrite stored = parse(rows.areLost() ? null : rows.database().get(ROW));
        return stored.hasPosition() && stored.getPosition().equals(LastWriteRow.inCheckpointOf(rows))
                ? Optional.of(of(stored))
                : leap;
    }

    /** The one that a leader's first write goes on with, or begins. The log must end with its term's first entry. */
    static UncheckedStart ofNewLeader(GroupLog log, Rows rows, long epoch) {
        Position before = log.positionOf(Math.max(log.base().index(), log.lastIndex() - 1));
        UncheckedStart start =
                atEndOf(log, rows).orElse(new UncheckedStart(before, log.last().term(), NO_NAME, false));
        return start.hasWritten() ? start : new UncheckedStart(start.before, start.firstTerm, epoch, false);
    }

    /** False if all its entries are the empty ones that begin a term. */
    boolean hasWritten() {
        return name != NO_NAME;
    }

    /** Whether another replica, with this log and these rows, has committed a write in the place of this start's. */
    boolean isLackedBy(GroupLog log, Rows rows) {
        if (!hasWritten()) {
            return false;
        }
        if (log.base().index() > before.index()
                && LastWriteRow.inCheckpointOf(rows).getIndex() > before.index()) {
            return parse(rows.database().get(ROW)).getName() != name;
        }
        return LongStream.rangeClosed(Math.max(before.index(), log.base().index()) + 1, log.knownCommitted())
                .mapToObj(log::read)
                .filter(MembershipLog::isWrite)
                .limit(1)
                .anyMatch(write -> rowIn(write).getName() != name);
    }

    /** Whether a log that ends with this entry went on from before the start in another way, and got further. */
    boolean isOvertakenBy(Position end) {
        return !before.reaches(end) && end.term() < firstTerm;
    }

    void write(Draft draft, LogPosition entry, boolean isRefused) {
        UncheckedWrite row =
                toMessage().setPosition(entry).setRefused(isRefused).build();
        draft.write(Effect.Kind.PUT, KEY, row.toByteString());
    }

    UncheckedWrite.Builder toMessage() {
        return UncheckedWrite.newBuilder()
                .setBefore(Positions.write(before))
                .setFirstTerm(firstTerm)
                .setName(name)
                .setRefused(refused);
    }

    static UncheckedStart of(UncheckedWrite row) {
        return new UncheckedStart(Positions.read(row.getBefore()), row.getFirstTerm(), row.getName(), row.getRefused());
    }

    private static UncheckedWrite rowIn(ByteString entry) {
        return Effects.decode(entry).stream()
                .filter(effect -> effect.key().equals(ROW))
                .findAny()
                .map(effect -> parse(effect.value()))
                .orElse(UncheckedWrite.getDefaultInstance());
    }

    private static UncheckedWrite parse(@Nullable ByteString row) {
        try {
            return row == null ? UncheckedWrite.getDefaultInstance() : UncheckedWrite.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read whether a group's start has passed its check", e);
        }
    }
}
