package larkspur.engine.fence;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import larkspur.engine.v1.StoredFence;
import larkspur.spi.Bytes;
import larkspur.spi.Fence;
import larkspur.spi.v1.BackupEnd;
import org.jspecify.annotations.Nullable;

/** Makes a group that has been rebuilt from a backup start closed. */
public final class RestoredFence {
    private RestoredFence() {}

    /** Reads the group's fence, and writes it back. The count of marks starts again, since the new cluster's folders have none. */
    public static void close(
            Function<ByteString, @Nullable ByteString> rows, BackupEnd end, BiConsumer<ByteString, ByteString> write) {
        StoredFence stored = Bytes.decode(
                StoredFence.parser(), requireNonNull(rows.apply(FenceRow.KEY), "a restored group has no fence"));
        write.accept(
                FenceRow.KEY,
                stored.toBuilder()
                        .clearRestores()
                        .setRestored(true)
                        .setBackupEnd(end.toByteString())
                        .setClosedReason("it was restored from a backup")
                        .build()
                        .toByteString());
    }

    /** The same for a group that has lost all its rows. It claims to know no call, so its recovery asks the providers for all. */
    public static void closeEmpty(
            String lineage,
            Fence fence,
            String name,
            Map<Integer, String> children,
            BiConsumer<ByteString, ByteString> write) {
        StoredFence row = StoredFence.newBuilder()
                .setLineage(lineage)
                .setFence(fence.text())
                .setName(name)
                .putAllChildren(children)
                .build();
        close(_ -> row.toByteString(), BackupEnd.getDefaultInstance(), write);
    }

    /** The shards that the group has split off. */
    public static Set<Integer> childrenIn(Function<ByteString, @Nullable ByteString> rows) {
        return in(rows).getChildrenMap().keySet();
    }

    /** See {@link StoredFence#getName}. */
    public static String nameIn(Function<ByteString, @Nullable ByteString> rows) {
        return in(rows).getName();
    }

    private static StoredFence in(Function<ByteString, @Nullable ByteString> rows) {
        return Bytes.decode(
                StoredFence.parser(), Objects.requireNonNullElse(rows.apply(FenceRow.KEY), ByteString.EMPTY));
    }
}
