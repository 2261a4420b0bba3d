package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.platform.Loop;
import larkspur.simulators.Store.Row;
import larkspur.simulators.Store.Table;
import larkspur.simulators.v1.KeyRecord;
import org.jspecify.annotations.Nullable;

/**
 * All that a simulator remembers. A change can be read at once, and reaches the store with the rest of its batch. Batches
 * are cut between the loop's tasks, so a crash never parts an effect from its ledger line.
 */
final class Books {
    private static final int FORMAT = 2;
    private static final int LINES_IN_A_CHUNK = 1_024;
    private static final byte[] EMPTY = {};

    /** The key of the id's row among the totals. An earlier release rewrites their own row without what it doesn't know. */
    private static final byte[] ID = "id".getBytes(UTF_8);

    private record Totals(int format, String owner, long lastSeq, Instant keysForgottenUpTo, Stats stats) {}

    private final String owner;
    private final Store store;
    private final Loop loop;
    private final Stats stats;
    private @Nullable String id;
    private final Map<String, Long> freeUnits = new HashMap<>();
    private final Map<String, Long> counters = new HashMap<>();
    private Consumer<String> onUnitsMoved = _ -> {};
    private long lastSeq;
    private Instant keysForgottenUpTo;
    private Changes open = new Changes();
    private Changes writing = new Changes();
    private boolean busy;

    /** @throws IllegalArgumentException if the store is another provider's or region's, or in an unknown format */
    Books(Provider provider, Regions regions, Store store, Loop loop) {
        this.owner = "a " + provider + " simulator" + (regions.count() == 1 ? "" : ", " + regions.name(regions.own()));
        this.store = store;
        this.loop = loop;
        byte[] stored = store.get(Table.TOTALS, EMPTY);
        Totals totals =
                stored == null ? new Totals(FORMAT, owner, 0, Instant.EPOCH, new Stats()) : totals(stored, owner);
        byte[] storedId = store.get(Table.TOTALS, ID);
        id = storedId == null ? null : new String(storedId, UTF_8);
        lastSeq = totals.lastSeq;
        keysForgottenUpTo = totals.keysForgottenUpTo;
        stats = totals.stats;
        provider.operations().stream()
                .filter(operation -> operation != Operation.LOOKUP && operation != Operation.RESUME)
                .forEach(operation -> stats.executed.putIfAbsent(operation, 0L));
        for (Row row : store.scan(Table.COUNTERS, EMPTY, Integer.MAX_VALUE)) {
            counters.put(new String(row.key(), UTF_8), number(row.value()));
        }
        for (Row row : store.scan(Table.STOCK, EMPTY, Integer.MAX_VALUE)) {
            if (row.value().length > 0) {
                freeUnits.put(new String(row.key(), UTF_8), number(row.value()));
            }
        }
    }

    private static Totals totals(byte[] stored, String owner) {
        int format = Json.MAPPER.readTree(stored).path("format").asInt();
        if (format != FORMAT) {
            throw new IllegalArgumentException(
                    "its data is in format " + format + ", and this version reads format " + FORMAT);
        }
        Totals totals = Json.MAPPER.readValue(stored, Totals.class);
        if (!totals.owner.equals(owner)) {
            throw new IllegalArgumentException("its data belongs to " + totals.owner + ", and this is " + owner);
        }
        return totals;
    }

    /** Names these records for good. It is drawn when it is first asked for, and may be told once that is {@linkplain #afterWritten written}. */
    String id(Supplier<String> fresh) {
        if (id == null) {
            id = fresh.get();
            changes().newId = id;
        }
        return id;
    }

    Stats stats() {
        return stats;
    }

    /** The number that the next line will have. */
    long nextSeq() {
        return lastSeq + 1;
    }

    void append(LedgerLine line) {
        lastSeq = line.seq();
        stats.count(line);
        changes().lines.put(line.seq(), line);
        file(line.order(), line.seq());
    }

    /** Has {@link #linesOf} find the next line under this name too. That line must be appended in this task. */
    void fileNextLine(String name) {
        file(name, nextSeq());
    }

    private void file(String name, long seq) {
        changes().orders.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(seq);
    }

    List<LedgerLine> linesOf(String order) {
        List<LedgerLine> lines = new ArrayList<>();
        byte[] stored = store.get(Table.ORDERS, order.getBytes(UTF_8));
        LongBuffer numbers = ByteBuffer.wrap(stored == null ? EMPTY : stored).asLongBuffer();
        while (numbers.hasRemaining()) {
            long seq = numbers.get();
            // The store may already show the batch that it is writing.
            if (!writing.lines.containsKey(seq)) {
                lines.add(writtenLine(seq));
            }
        }
        for (Changes changes : List.of(writing, open)) {
            changes.orders.getOrDefault(order, List.of()).forEach(seq -> lines.add(changes.lines.get(seq)));
        }
        return lines;
    }

    LedgerLine writtenLine(long seq) {
        return Calls.decode(Objects.requireNonNull(store.get(Table.LEDGER, bytes(seq))));
    }

    List<Callers.Row> storedCallers() {
        return store.scan(Table.CALLERS, EMPTY, Integer.MAX_VALUE).stream()
                .map(row -> Json.MAPPER.readValue(row.value(), Callers.Row.class))
                .toList();
    }

    void putCaller(Callers.Row row) {
        changes().callers.put(row.caller(), row);
    }

    void putPosition(Arrival arrival, long seq) {
        changes().positions.add(Map.entry(arrival, seq));
    }

    /** The numbers of written lines by their {@linkplain Arrival#indexKey keys}, from this key on. */
    Map<String, Long> positionsFrom(String indexKey, int limit) {
        return store.scan(Table.POSITIONS, indexKey.getBytes(UTF_8), limit).stream()
                .collect(Collectors.toMap(row -> new String(row.key(), UTF_8), row -> number(row.value())));
    }

    /** The lines of a ledger up to a number, which must be written. Each small chunk is read when it is asked for, by any thread. */
    Stream<List<byte[]>> chunksOf(Table ledger, long first, long last) {
        return Stream.iterate(
                        chunk(ledger, first, last),
                        rows -> !rows.isEmpty(),
                        rows -> chunk(ledger, number(rows.getLast().key()) + 1, last))
                .map(rows -> rows.stream().map(Row::value).toList());
    }

    private List<Row> chunk(Table ledger, long first, long last) {
        return store.scan(ledger, bytes(first), LINES_IN_A_CHUNK).stream()
                .filter(row -> number(row.key()) <= last)
                .toList();
    }

    KeyRecord key(String key) {
        KeyRecord recent = open.keys.getOrDefault(key, writing.keys.get(key));
        if (recent != null) {
            return recent;
        }
        byte[] stored = store.get(Table.KEYS, key.getBytes(UTF_8));
        try {
            return stored == null ? KeyRecord.getDefaultInstance() : KeyRecord.parseFrom(stored);
        } catch (InvalidProtocolBufferException damaged) {
            throw new IllegalStateException("A stored key is damaged", damaged);
        }
    }

    void putKey(String key, KeyRecord record) {
        changes().keys.put(key, record);
    }

    /** Forgets the keys first used up to this time, and returns the latest time for which that was ever asked. */
    Instant forgetKeysUpTo(Instant time) {
        if (time.isAfter(keysForgottenUpTo)) {
            keysForgottenUpTo = time;
        }
        return keysForgottenUpTo;
    }

    /** Null if the SKU is unlimited. */
    @Nullable
    Long freeUnits(String sku) {
        return freeUnits.get(sku);
    }

    Set<String> limitedSkus() {
        return Set.copyOf(freeUnits.keySet());
    }

    /** Sets the one listener that is told of each limited SKU whose units are taken or given back. */
    void onUnitsMoved(Consumer<String> listener) {
        onUnitsMoved = listener;
    }

    /** A number that outlasts the process. It is 0 until set. */
    long counter(String name) {
        return counters.getOrDefault(name, 0L);
    }

    void setCounter(String name, long value) {
        if (value != counter(name)) {
            counters.put(name, value);
            changes().counters.put(name, value);
        }
    }

    /** The ledger shows {@code units}, and this region's count starts from {@code free}. */
    void setStock(String sku, @Nullable Long units, @Nullable Long free, Instant now) {
        changes().stockSets.add(new LedgerLine.StockSet(LedgerLine.VERSION, ++lastSeq, sku, units, now));
        putFreeUnits(sku, free);
    }

    /** Does nothing to an unlimited SKU. */
    void addFreeUnits(String sku, long units) {
        Long free = freeUnits.get(sku);
        if (free != null) {
            putFreeUnits(sku, free + units);
            onUnitsMoved.accept(sku);
        }
    }

    private void putFreeUnits(String sku, @Nullable Long units) {
        freeUnits.compute(sku, (_, _) -> units);
        changes().stock.put(sku, units == null ? EMPTY : bytes(units));
    }

    /** Runs the task once every change so far would survive the process. */
    void afterWritten(Runnable task) {
        changes().waiting.add(task);
    }

    private Changes changes() {
        if (!busy) {
            busy = true;
            loop.execute(this::write);
        }
        open.touched = true;
        return open;
    }

    private void write() {
        writing = open;
        open = new Changes();
        writing.totals = Json.bytes(new Totals(FORMAT, owner, lastSeq, keysForgottenUpTo, stats.stored()));
        store.write(writing, () -> {
            List<Runnable> waiting = writing.waiting;
            writing = new Changes();
            busy = open.touched;
            if (busy) {
                write();
            }
            waiting.forEach(Runnable::run);
        });
    }

    private static byte[] bytes(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    private static long number(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }

    /** One batch. It holds objects, so that encoding them is the writer's work. */
    private static final class Changes implements Store.Batch {
        final Map<Long, LedgerLine> lines = new LinkedHashMap<>();
        final Map<String, List<Long>> orders = new HashMap<>();
        final Map<String, KeyRecord> keys = new HashMap<>();
        final Map<String, byte[]> stock = new HashMap<>();
        final List<LedgerLine.StockSet> stockSets = new ArrayList<>();
        final Map<String, Long> counters = new HashMap<>();
        final Map<String, Callers.Row> callers = new HashMap<>();
        final List<Map.Entry<Arrival, Long>> positions = new ArrayList<>();
        final List<Runnable> waiting = new ArrayList<>();
        byte[] totals = EMPTY;
        boolean touched;

        @Nullable
        String newId;

        @Override
        public void writeTo(Store.Sink sink) {
            for (LedgerLine line : lines.values()) {
                sink.put(Table.LEDGER, bytes(line.seq()), Calls.encode(line));
            }
            orders.forEach((name, numbers) ->
                    numbers.forEach(seq -> sink.put(Table.ORDERS, name.getBytes(UTF_8), bytes(seq))));
            keys.forEach((key, record) -> sink.put(Table.KEYS, key.getBytes(UTF_8), record.toByteArray()));
            stock.forEach((sku, units) -> sink.put(Table.STOCK, sku.getBytes(UTF_8), units));
            stockSets.forEach(set -> sink.put(Table.STOCK_LEDGER, bytes(set.seq()), Json.bytes(set)));
            counters.forEach((name, value) -> sink.put(Table.COUNTERS, name.getBytes(UTF_8), bytes(value)));
            callers.forEach((caller, row) -> sink.put(Table.CALLERS, caller.getBytes(UTF_8), Json.bytes(row)));
            positions.forEach(call ->
                    sink.put(Table.POSITIONS, call.getKey().indexKey().getBytes(UTF_8), bytes(call.getValue())));
            sink.put(Table.TOTALS, EMPTY, totals);
            if (newId != null) {
                sink.put(Table.TOTALS, ID, newId.getBytes(UTF_8));
            }
        }
    }
}
