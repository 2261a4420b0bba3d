package larkspur.replication;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.platform.Disk;
import larkspur.replication.v1.Fork;
import larkspur.storage.Corruption;
import larkspur.storage.Database;
import larkspur.storage.Draft;
import larkspur.storage.Effect;
import larkspur.storage.Effects;
import larkspur.storage.Key;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import larkspur.storage.SharedLog;
import larkspur.storage.StoreFolder;
import org.jspecify.annotations.Nullable;

/** Builds a replica from a {@link StoreExport}'s files and the entries that followed, in a folder on which no node runs. All methods block. */
public final class RestoredStore implements AutoCloseable {
    private static final int MOST_HEAP_BYTES = 32 << 20;
    private static final int COPIED_BYTES = 4 << 20;

    private final Disk disk;
    private final Database.Engine engine;
    private final GroupId group;
    private final Rows rows;

    /** Opens the files that have been written, and synced, in {@link #incoming}. */
    public RestoredStore(Disk disk, Database.Engine engine, GroupId group) {
        this(disk, engine, group, new StoreFolder(disk, engine, group.toString()).install());
    }

    private RestoredStore(Disk disk, Database.Engine engine, GroupId group, Rows rows) {
        this.disk = disk;
        this.engine = engine;
        this.group = group;
        this.rows = rows;
        if (rows.areLost()) {
            throw new Corruption("The restored rows of " + group + " can't be opened");
        }
    }

    /** One without rows, whose log goes on after this entry. */
    public static RestoredStore empty(Disk disk, Database.Engine engine, GroupId group, Position end) {
        StoreFolder folder = new StoreFolder(disk, engine, group.toString());
        folder.delete();
        RestoredStore store = new RestoredStore(disk, engine, group, folder.reopen());
        store.rows.apply(ByteString.EMPTY, end);
        return store;
    }

    /** Deletes any rows that the disk has of the group, and returns the folder in which to put the new ones. */
    public static String incoming(Disk disk, Database.Engine engine, GroupId group) {
        StoreFolder folder = new StoreFolder(disk, engine, group.toString());
        folder.delete();
        return folder.incoming();
    }

    /** Gives a folder the log that its restored stores go on from. */
    public static void beginLog(Disk disk, Limits limits, Map<GroupId, Position> ends) {
        SharedLog.create(
                disk,
                limits.segmentBytes(),
                log -> ends.forEach((group, end) -> log.group(group.toString()).reset(end)));
    }

    /** The values that an entry gives to those of these rows that it writes. */
    public static Map<ByteString, ByteString> writesIn(ByteString entry, Set<ByteString> keys) {
        Map<ByteString, ByteString> values = new HashMap<>();
        for (Effect effect : entry.isEmpty() ? List.<Effect>of() : Effects.decode(entry)) {
            if (keys.contains(effect.key().toByteString())) {
                values.put(effect.key().toByteString(), effect.value());
            }
        }
        return values;
    }

    /** Whether the entry forks a shard of this number or a higher one. */
    public static boolean forksFrom(int shard, ByteString entry) {
        Fork fork = ForkRow.writtenBy(entry);
        return fork != null && fork.getShard() >= shard;
    }

    /** The last entry that it has. */
    public Position end() {
        return rows.applied();
    }

    public @Nullable ByteString get(ByteString key) {
        Draft draft = new Draft(rows);
        ByteString value = draft.get(key);
        draft.discard();
        return value;
    }

    public void apply(LogTail.Entry next) {
        if (rows.recentBytes() > MOST_HEAP_BYTES) {
            rows.checkpointNow();
        }
        rows.apply(next.bytes(), next.position());
    }

    /** Replaces a row that no entry of the restored log has written. */
    public void replace(ByteString key, ByteString value) {
        rows.apply(Effects.encode(List.of(new Effect(Effect.Kind.PUT, Key.of(key), value))), end());
    }

    /** Makes it durable, with one row replaced. It forgets its members, since it will have those of a new cluster. */
    public void finish(ByteString key, ByteString value) {
        rows.apply(
                Effects.encode(List.of(
                        MembershipLog.removal(), ForkRow.removal(), new Effect(Effect.Kind.PUT, Key.of(key), value))),
                end());
        rows.checkpointNow();
    }

    /** Gives another node's folder the same finished rows. */
    public void copyTo(Disk other, Database.Engine otherEngine) {
        String source = new StoreFolder(disk, engine, group.toString()).outgoing(0);
        String target = incoming(other, otherEngine, group);
        rows.database().export(source);
        for (String name : disk.list(source)) {
            try (Disk.File from = disk.open(source + "/" + name);
                    Disk.File to = other.open(target + "/" + name)) {
                for (long offset = 0; offset < from.size(); offset += COPIED_BYTES) {
                    to.write(offset, ByteBuffer.wrap(from.read(offset, (int)
                            Math.min(COPIED_BYTES, from.size() - offset))));
                }
                to.sync();
            }
        }
        disk.delete(source);
        new RestoredStore(other, otherEngine, group).close();
    }

    @Override
    public void close() {
        rows.database().close();
    }
}
