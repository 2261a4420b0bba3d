package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import larkspur.platform.StorageFailure;
import larkspur.replication.v1.LogPosition;
import larkspur.storage.Draft;
import larkspur.storage.Effect.Kind;
import larkspur.storage.Key;
import larkspur.storage.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The position of a group's last write, which each write stores. The log can't give it, since the empty entries of later terms may
 * be all that a checkpoint has left there.
 */
final class LastWriteRow {
    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'w'});

    private LastWriteRow() {}

    static void write(Draft draft, LogPosition entry) {
        draft.write(Kind.PUT, KEY, entry.toByteString());
    }

    static LogPosition read(Draft draft) {
        return parse(draft.get(KEY));
    }

    static LogPosition inCheckpointOf(Rows rows) {
        return parse(rows.database().get(Key.of(KEY)));
    }

    private static LogPosition parse(@Nullable ByteString row) {
        try {
            return row == null ? LogPosition.getDefaultInstance() : LogPosition.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read the position of a group's last write", e);
        }
    }
}
