package larkspur.simulators;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store for simulations. To restart a simulator, give its store to a new one. */
public final class MemoryStore implements Store {
    private final Map<Table, NavigableMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return rows(table).get(key);
    }

    @Override
    public List<Row> scan(Table table, byte[] from, int limit) {
        return rows(table).tailMap(from).entrySet().stream()
                .limit(limit)
                .map(row -> new Row(row.getKey(), row.getValue()))
                .toList();
    }

    @Override
    public void write(Batch batch, Runnable done) {
        batch.writeTo(this::put);
        done.run();
    }

    void put(Table table, byte[] key, byte[] value) {
        rows(table)
                .merge(
                        key,
                        value,
                        (old, next) -> table == Table.ORDERS
                                ? ByteBuffer.allocate(old.length + next.length)
                                        .put(old)
                                        .put(next)
                                        .array()
                                : next);
    }

    private NavigableMap<byte[], byte[]> rows(Table table) {
        return tables.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
