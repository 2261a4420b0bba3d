package larkspur.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import larkspur.platform.StorageFailure;
import larkspur.replication.v1.Fork;
import larkspur.storage.Draft;
import larkspur.storage.Effect;
import larkspur.storage.Effects;
import larkspur.storage.Key;
import larkspur.storage.Rows;
import org.jspecify.annotations.Nullable;

/** The row that names a group's latest {@linkplain Store#fork fork}. The new group inherits it, and finds itself named there. */
final class ForkRow {
    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 's'});
    private static final Key ROW = Key.of(KEY);

    private ForkRow() {}

    static ByteString entryOf(Fork fork) {
        return Effects.putOf(ROW, fork.toByteString());
    }

    static Effect removal() {
        return new Effect(Effect.Kind.DELETE, ROW, ByteString.EMPTY);
    }

    static @Nullable Fork writtenBy(ByteString entry) {
        return parse(Effects.soleValue(entry, ROW));
    }

    static @Nullable Fork inCheckpointOf(Rows rows) {
        return rows.areLost() ? null : parse(rows.database().get(ROW));
    }

    static @Nullable Fork in(Draft draft) {
        return parse(draft.get(KEY));
    }

    private static @Nullable Fork parse(@Nullable ByteString row) {
        try {
            return row == null ? null : Fork.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read a group's fork", e);
        }
    }
}
