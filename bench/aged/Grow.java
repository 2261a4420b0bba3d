package larkspur.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import larkspur.engine.transactions.TableByte;
import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Step;
import larkspur.intake.archive.Horizon;
import larkspur.intake.orders.Stamps;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.OrderRow;
import larkspur.platform.Disk;
import larkspur.spi.Bytes;

/**
 * Gives the real engine one shard's checkpoints at the normal load, and counts the bytes that it writes each day. There is a purge twice a
 * day, orders leave for the archive after a week, and their keys expire a day later. So from the tenth day on, a day's figure is that of an
 * order's whole life. The orders are copies of a stopped node's own, and this class writes the rows that intake would.
 *
 * <p>Arguments: that node's data folder, an empty folder, the number of days, how many times smaller than a real shard it is, and the
 * percentage of orders that change once within five days of their sale.
 */
public final class Grow {
    private static final int KEYS = tableOf('k');
    private static final int ORDERS = tableOf('o');
    private static final int CHECKPOINTS_AN_HOUR = 72;
    private static final int ORDERS_IN_A_CHECKPOINT = 6250;
    private static final int CUSTOMERS = 40_000_000 / 24;
    private static final int HOURS_BETWEEN_PURGES = 12;
    private static final int DEPARTURES = tableOf('y');
    private static final int CHECKPOINTS_A_DAY = 24 * CHECKPOINTS_AN_HOUR;
    private static final long DAY = 86_400_000;
    private static final long AGE = 7 * DAY;
    /** In the 50 s between two checkpoints, for a sweep of the orders and for one of the keys. */
    private static final int LEAVING_IN_A_CHECKPOINT = 50 * 5000;
    /** A checkpoint comes early once the rows in memory fill their share. */
    private static final int MOST_EFFECTS = 100_000;
    private static final long FIRST_MILLIS = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<OrderRow> templates = new ArrayList<>();
    private final List<Basket> baskets = new ArrayList<>();

    private final PriorityQueue<Change> changes = new PriorityQueue<>(Comparator.comparingLong(Change::millis));
    private final List<Effect> effects = new ArrayList<>();
    private final int smaller;
    private final double changedShare;
    private Database rows;
    private long checkpoints;
    /** Up to which time orders have left, and up to which they had when the keys' last sweep began. */
    private long archivedMillis;
    private long notedMillis;
    private long millis = FIRST_MILLIS;

    private record Change(long millis, Effect put) {}

    private Grow(int smaller, double changedShare) {
        this.smaller = smaller;
        this.changedShare = changedShare;
    }

    public static void main(String[] args) throws IOException {
        Grow grow = new Grow(Integer.parseInt(args[3]), Double.parseDouble(args[4]) / 100);
        grow.readTemplates(Path.of(args[0]));
        grow.run(new Counting(new FileDisk(Files.createDirectories(Path.of(args[1]))), new TreeMap<>()), Integer.parseInt(args[2]));
    }

    private static int tableOf(char name) {
        return Byte.toUnsignedInt(TableByte.of(Step.DONE_VALUE, name));
    }

    private void readTemplates(Path node) throws IOException {
        Key from = new Key(new byte[] {(byte) ORDERS});
        try (FileDisk disk = new FileDisk(node);
                Database rows = new SortedEngine(disk, _ -> {}).open("stores/orders-0/rows", () -> {});
                Cursor cursor = rows.cursor(from, new Key(new byte[] {(byte) (ORDERS + 1)}))) {
            for (Key key = cursor.seek(from); key != null; key = cursor.next()) {
                OrderRow row = OrderRow.parseFrom(cursor.value());
                if (!row.getKeyDigest().isEmpty() && row.getOwedHoldExpiresAt() == 0) {
                    templates.add(row);
                    baskets.add(Basket.parseFrom(row.getBasket()));
                }
            }
        }
    }

    private void run(Counting disk, int days) throws IOException {
        Merges merges = new Merges(Runnable::run, Runnable::run, _ -> false);
        merges.setAwaited(true);
        Sealing sealing = Sealing.of(larkspur.node.SealedTables.all(), Sealing.USUAL_CUT_BYTES / smaller);
        rows = new SortedEngine(disk, merges, sealing).open("rows", () -> {});
        Sweep orders = new Sweep(ORDERS, this::release, FIRST_MILLIS + AGE + DAY / 2);
        Sweep keys = new Sweep(KEYS, this::expire, FIRST_MILLIS + AGE + DAY * 3 / 4);
        for (int day = 1; day <= days; day++) {
            for (int checkpoint = 1; checkpoint <= CHECKPOINTS_A_DAY; checkpoint++) {
                sell();
                orders.advance(AGE);
                keys.advance(AGE + DAY);
                checkpoint();
                if (checkpoint % (HOURS_BETWEEN_PURGES * CHECKPOINTS_AN_HOUR) == 0) {
                    rows.mergeAll();
                }
            }
            long sold = (long) CHECKPOINTS_A_DAY * (ORDERS_IN_A_CHECKPOINT / smaller);
            System.out.printf(
                    "day %d: %d bytes written and %d stored for each order of a day, %d files, written by %s%n",
                    day,
                    disk.bytes.values().stream().mapToLong(Long::longValue).sum() / sold,
                    rows.storedBytes() / sold,
                    disk.list("rows").size(),
                    disk.bytes.entrySet().stream()
                            .map(job -> job.getKey() + " " + job.getValue() / sold)
                            .toList());
            disk.bytes.clear();
        }
    }

    private void sell() {
        long began = millis;
        for (int left = ORDERS_IN_A_CHECKPOINT / smaller; left > 0; left--) {
            addOrder(random.nextInt(CUSTOMERS / smaller));
            millis += 8L * smaller;
        }
        millis = began + DAY / CHECKPOINTS_A_DAY;
        while (!changes.isEmpty() && changes.peek().millis < began) {
            effects.add(changes.remove().put);
        }
    }

    private void checkpoint() {
        rows.compressCheckpoints(effects.size() < MOST_EFFECTS / smaller / 4);
        effects.sort(Comparator.comparing(Effect::key));
        rows.write(SortedEffects.of(effects.stream().distinct()), new Position(1, ++checkpoints));
        effects.clear();
        if (rows.dueCut() != Cut.NONE) {
            rows.write(_ -> {}, rows.checkpoint(), rows.dueCut());
        }
    }

    /** Goes through a table once a day, and hands on the rows that have reached an age. */
    private final class Sweep {
        private final int table;
        private final BiConsumer<Key, ByteString> leave;
        private Key next;
        private long dueMillis;
        private long throughMillis;

        Sweep(int table, BiConsumer<Key, ByteString> leave, long firstMillis) {
            this.table = table;
            this.leave = leave;
            this.dueMillis = firstMillis;
        }

        void advance(long age) {
            if (next == null && millis >= dueMillis) {
                next = Key.startOf(table);
                throughMillis = millis - age;
                dueMillis = millis + DAY;
                if (table == ORDERS) {
                    var horizon = Horizon.of(rows.endsOfRuns(table), throughMillis, DAY);
                    throughMillis = horizon.throughMillis();
                    dueMillis = horizon.nextMillis() + age;
                } else if (table == KEYS) {
                    throughMillis = notedMillis;
                    notedMillis = archivedMillis;
                }
            }
            for (int left = LEAVING_IN_A_CHECKPOINT / smaller; next != null && left > 0; ) {
                left -= step(left);
                if (table == ORDERS && next == null) {
                    archivedMillis = throughMillis;
                }
                if (effects.size() >= MOST_EFFECTS / smaller) {
                    checkpoint();
                }
            }
        }

        private int step(int most) {
            int taken = 0;
            rows.limitReads(new Span(Long.MIN_VALUE, throughMillis));
            try (Cursor cursor = rows.cursor(next, Key.startOf(table + 1))) {
                for (next = cursor.seek(next);
                        next != null && taken < most && effects.size() < MOST_EFFECTS / smaller;
                        next = cursor.next()) {
                    long stamp = table == ORDERS
                            ? new OrderRef(next.inTable()).stamp()
                            : Bytes.decode(KeyRow.parser(), cursor.value()).getStamp();
                    if (Stamps.millis(stamp) <= throughMillis) {
                        leave.accept(next, cursor.value());
                        taken++;
                    }
                }
            }
            rows.limitReads(Span.ALL);
            return taken;
        }
    }

    /** A shard has a twenty-fourth of the prefixes under which departures are noted. */
    private void release(Key order, ByteString row) {
        effects.add(new Effect(Effect.Kind.DELETE, order, ByteString.EMPTY));
        int customers = (order.inTable().asReadOnlyByteBuffer().getInt() >>> Byte.SIZE) / (24 * smaller);
        effects.add(new Effect(
                Effect.Kind.PUT,
                keyOf(DEPARTURES, Bytes.of(customers).substring(Integer.BYTES)),
                Bytes.of(millis / DAY * 1000 + customers / 100)));
    }

    private void expire(Key key, ByteString row) {
        effects.add(new Effect(Effect.Kind.DELETE, key, ByteString.EMPTY));
    }

    /** A customer keeps one address. */
    private void addOrder(int customer) {
        long stamp = millis << OrderRef.FINE_BITS | random.nextInt(1 << 12);
        ByteString order = OrderRef.of("customer-" + customer, stamp).key();
        byte[] digest = new byte[14];
        random.nextBytes(digest);
        int template = random.nextInt(templates.size());
        Basket basket = baskets.get(template).toBuilder()
                .setShipTo(baskets.get(customer % baskets.size()).getShipTo())
                .build();
        OrderRow row = templates.get(template).toBuilder()
                .setBasket(basket.toByteString())
                .setKeyDigest(ByteString.copyFrom(digest))
                .build();
        KeyRow.Builder key = KeyRow.newBuilder()
                .setStamp(stamp)
                .setTokenDigest(random.nextLong())
                .setAcceptedElapsedMillis(millis - FIRST_MILLIS);
        key.setDateFromStampMillis(-random.nextInt(50));
        effects.add(insert(ORDERS, order, row.toByteString()));
        effects.add(insert(KEYS, order.substring(0, 2).concat(row.getKeyDigest()), key.build().toByteString()));
        if (random.nextDouble() < changedShare) {
            ByteString changed = row.toBuilder().setVersion(row.getVersion() + 1).build().toByteString();
            changes.add(new Change(
                    millis + random.nextLong(5 * DAY), new Effect(Effect.Kind.PUT, keyOf(ORDERS, order), changed)));
        }
    }

    private static Effect insert(int table, ByteString key, ByteString row) {
        return new Effect(Effect.Kind.INSERT, keyOf(table, key), row);
    }

    private static Key keyOf(int table, ByteString key) {
        return Key.of(ByteString.copyFrom(new byte[] {(byte) table}).concat(key));
    }

    /** Counts the bytes by the job that writes them, and syncs nothing. */
    private record Counting(Disk disk, Map<String, Long> bytes) implements Disk {
        private static String job(String path) {
            List<String> callers = StackWalker.getInstance()
                    .walk(frames -> frames.map(StackWalker.StackFrame::getClassName).toList());
            if (!path.endsWith(".sst") && !path.endsWith(".partial") || path.contains("manifest")) {
                return "manifests";
            } else if (callers.contains(Pruner.class.getName())) {
                return "pruning";
            } else if (path.endsWith(".partial")) {
                return "sealing";
            }
            return callers.stream().anyMatch(name -> name.startsWith(Merger.class.getName())) ? "merges" : "checkpoints";
        }

        @Override
        public File open(String path) {
            File file = disk.open(path);
            String job = job(path);
            return new File() {
                public long size() {
                    return file.size();
                }

                public byte[] read(long offset, int length) {
                    return file.read(offset, length);
                }

                public void read(long offset, byte[] into, int length) {
                    file.read(offset, into, length);
                }

                public void write(long offset, ByteBuffer written) {
                    bytes.merge(job, (long) written.remaining(), Long::sum);
                    file.write(offset, written);
                }

                public void sync() {}

                public void close() {
                    file.close();
                }
            };
        }

        @Override
        public List<String> list(String folder) {
            return disk.list(folder);
        }

        @Override
        public void rename(String from, String to) {
            disk.rename(from, to);
        }

        @Override
        public void link(String from, String to) {
            disk.link(from, to);
        }

        @Override
        public void delete(String path) {
            disk.delete(path);
        }
    }
}
