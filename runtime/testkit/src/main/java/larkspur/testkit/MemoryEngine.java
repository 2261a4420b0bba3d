package larkspur.testkit;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import larkspur.platform.Disk;
import larkspur.storage.Checksum;
import larkspur.storage.Corruption;
import larkspur.storage.Cursor;
import larkspur.storage.Database;
import larkspur.storage.Effect;
import larkspur.storage.Effects;
import larkspur.storage.Key;
import larkspur.storage.NotCached;
import larkspur.storage.Position;
import larkspur.storage.SortedEffects;
import org.jspecify.annotations.Nullable;

/**
 * The real engine's stand-in: a sorted map that saves each checkpoint as one more immutable file. Its files are on the simulated
 * disk, so crashes, wipes and snapshots treat them as they would the real ones.
 */
public final class MemoryEngine implements Database.Engine {
    private static final int HEADER_BYTES = 16;

    private final Disk disk;

    public MemoryEngine(Disk disk) {
        this.disk = disk;
    }

    @Override
    public Database open(String folder, Runnable onDamage) {
        MemoryDatabase database = new MemoryDatabase(folder);
        // A real store has a manifest before its first checkpoint.
        disk.open(folder + "/CURRENT").close();
        try {
            for (String name : tables(folder)) {
                ByteBuffer table = readTable(folder + "/" + name);
                Position position = positionOf(table);
                database.apply(Effects.decode(ByteString.copyFrom(table)), position);
            }
        } catch (Corruption damage) {
            onDamage.run();
            throw damage;
        }
        return database;
    }

    @Override
    public void verify(String folder, Runnable onDamage) {
        open(folder, onDamage).close();
    }

    @Override
    public Position lastCheckpoint(String folder) {
        List<String> names = tables(folder);
        try {
            return names.isEmpty() ? Position.START : positionOf(readTable(folder + "/" + names.getLast()));
        } catch (Corruption _) {
            return Position.START;
        }
    }

    /** What follows the checksum. */
    private ByteBuffer readTable(String path) {
        byte[] bytes = read(path);
        ByteBuffer table = ByteBuffer.wrap(bytes);
        int checksum = table.getInt();
        table.putInt(0, 0);
        if (Checksum.of(bytes) != checksum) {
            throw new Corruption(path + " is damaged");
        }
        return table;
    }

    private static Position positionOf(ByteBuffer table) {
        return new Position(table.getInt(), table.getLong());
    }

    private List<String> tables(String folder) {
        return disk.list(folder).stream()
                .filter(name -> name.endsWith(Database.IMMUTABLE_SUFFIX))
                .toList();
    }

    private byte[] read(String path) {
        try (Disk.File file = disk.open(path)) {
            return file.read(0, (int) file.size());
        }
    }

    private void save(String path, byte[] bytes) {
        String partial = path + ".partial";
        disk.delete(partial);
        try (Disk.File file = disk.open(partial)) {
            file.write(0, ByteBuffer.wrap(bytes));
            file.sync();
        }
        disk.rename(partial, path);
    }

    private final class MemoryDatabase implements Database {
        private static final int READS_TO_A_MISS = 8;

        private final String folder;
        private final NavigableMap<Key, ByteString> rows = new TreeMap<>();
        private Position checkpoint = Position.START;
        private boolean closed;
        private boolean mayWait = true;
        private int hurriedReads;

        MemoryDatabase(String folder) {
            this.folder = folder;
        }

        /** Using a closed database stops a node, so the simulation must notice too. */
        private NavigableMap<Key, ByteString> rows() {
            if (closed) {
                throw new AssertionError(folder + " was used after it was closed");
            }
            return rows;
        }

        @Override
        public @Nullable ByteString get(Key key) {
            missSometimes();
            return rows().get(key);
        }

        @Override
        public Cursor cursor(Key from, Key to) {
            missSometimes();
            return new MapCursor(rows().subMap(from, true, to, false));
        }

        @Override
        public void allowWaiting(boolean allowed) {
            mayWait = allowed;
        }

        private void missSometimes() {
            if (!mayWait && !rows.isEmpty() && ++hurriedReads % READS_TO_A_MISS == 0) {
                throw new NotCached(() -> {});
            }
        }

        @Override
        public Position checkpoint() {
            return checkpoint;
        }

        @Override
        public void write(SortedEffects sorted, Position position) {
            List<Effect> effects = new ArrayList<>();
            sorted.forEach(row -> effects.add(row.effect()));
            ByteString encoded = Effects.encode(effects);
            byte[] bytes = new byte[HEADER_BYTES + encoded.size()];
            ByteBuffer file = ByteBuffer.wrap(bytes);
            encoded.copyTo(file.putInt(0).putInt(position.term()).putLong(position.index()));
            file.putInt(0, Checksum.of(bytes));
            // A restore may write a second checkpoint at its base's position, and that file must sort after the first.
            String name = "%012d".formatted(position.index());
            long earlier = tables(folder).stream()
                    .filter(table -> table.startsWith(name))
                    .count();
            save(folder + "/" + name + "_".repeat((int) earlier) + IMMUTABLE_SUFFIX, bytes);
            apply(effects, position);
        }

        void apply(List<Effect> effects, Position position) {
            for (Effect effect : effects) {
                switch (effect.kind()) {
                    case INSERT, PUT -> rows().put(effect.key(), effect.value());
                    case DELETE -> rows().remove(effect.key());
                    case DELETE_RANGE ->
                        rows().subMap(effect.key(), Key.of(effect.value())).clear();
                }
            }
            checkpoint = position;
        }

        @Override
        public void retryMerges() {}

        @Override
        public void mergeAll() {}

        @Override
        public boolean hasMergedAll() {
            return true;
        }

        @Override
        public boolean scrub(int bytes) {
            tables(folder).forEach(name -> readTable(folder + "/" + name));
            return true;
        }

        @Override
        public void export(String target) {
            save(target + "/CURRENT", new byte[0]);
            tables(folder).forEach(name -> save(target + "/" + name, read(folder + "/" + name)));
        }

        @Override
        public void close() {
            closed = true;
        }
    }

    private static final class MapCursor implements Cursor {
        private final NavigableMap<Key, ByteString> rows;
        private Map.@Nullable Entry<Key, ByteString> row;

        MapCursor(NavigableMap<Key, ByteString> rows) {
            this.rows = rows;
        }

        @Override
        public @Nullable Key seek(Key from) {
            row = rows.ceilingEntry(from);
            return row == null ? null : row.getKey();
        }

        @Override
        public @Nullable Key next() {
            row = rows.higherEntry(Objects.requireNonNull(row).getKey());
            return row == null ? null : row.getKey();
        }

        @Override
        public ByteString value() {
            return Objects.requireNonNull(row).getValue();
        }

        @Override
        public void close() {}
    }
}
