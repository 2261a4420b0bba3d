package larkspur.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import larkspur.engine.transactions.TableByte;
import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Step;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.OrderRow;

/**
 * Gives the real engine one shard's checkpoints at the normal load, with a purge twice a day, and counts the bytes that it writes. The
 * orders are copies of a stopped node's own. Without the lines that end in "// Sealing", it compiles against release 0.5.0.
 *
 * <p>Arguments: that node's data folder, an empty folder, the number of hours, and how many times smaller than a real shard it is.
 */
public final class Grow {
    private static final int KEYS = tableOf('k');
    private static final int ORDERS = tableOf('o');
    private static final int CHECKPOINTS_AN_HOUR = 72;
    private static final int ORDERS_IN_A_CHECKPOINT = 6250;
    private static final int CUSTOMERS = 40_000_000 / 24;
    private static final int HOURS_BETWEEN_PURGES = 12;
    private static final long FIRST_MILLIS = 1_800_000_000_000L;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<OrderRow> templates = new ArrayList<>();
    private final List<Basket> baskets = new ArrayList<>();

    private Grow() {}

    public static void main(String[] args) throws IOException {
        Grow grow = new Grow();
        grow.readTemplates(Path.of(args[0]));
        grow.run(new FileDisk(Files.createDirectories(Path.of(args[1]))), Integer.parseInt(args[2]), Integer.parseInt(args[3]));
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

    private void run(FileDisk disk, int hours, int smaller) throws IOException {
        Merges merges = new Merges(Runnable::run, Runnable::run, _ -> false);
        merges.setAwaited(true);
        SortedEngine engine = new SortedEngine(disk, merges);
        Sealing sealing = Sealing.of(larkspur.node.SealedTables.all(), Sealing.USUAL_CUT_BYTES / smaller); // Sealing
        engine = new SortedEngine(disk, merges, sealing); // Sealing
        Database rows = engine.open("rows", () -> {});
        long before = writtenBytes();
        long orders = 0;
        for (int checkpoint = 1; checkpoint <= hours * CHECKPOINTS_AN_HOUR; checkpoint++) {
            List<Effect> effects = new ArrayList<>();
            for (int left = ORDERS_IN_A_CHECKPOINT / smaller; left > 0; left--) {
                addOrder(effects, random.nextInt(CUSTOMERS / smaller), FIRST_MILLIS + 8L * smaller * orders++);
            }
            effects.sort(Comparator.comparing(Effect::key));
            rows.write(SortedEffects.of(effects.stream()), new Position(1, checkpoint));
            cutIfDue(rows); // Sealing
            if (checkpoint % (HOURS_BETWEEN_PURGES * CHECKPOINTS_AN_HOUR) == 0) {
                rows.mergeAll();
                System.out.printf(
                        "hour %d: %,d orders, %d bytes written and %d stored for each, %d files%n",
                        checkpoint / CHECKPOINTS_AN_HOUR,
                        orders,
                        (writtenBytes() - before) / orders,
                        rows.storedBytes() / orders,
                        disk.list("rows").size());
            }
        }
    }

    private static void cutIfDue(Database rows) { // Sealing
        if (rows.dueCut() != Cut.NONE) { // Sealing
            rows.write(_ -> {}, rows.checkpoint(), rows.dueCut()); // Sealing
        } // Sealing
    } // Sealing

    /** A customer keeps one address. */
    private void addOrder(List<Effect> effects, int customer, long millis) {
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
        key.setDateFromStampMillis(-random.nextInt(50)); // Sealing
        effects.add(insert(ORDERS, order, row.toByteString()));
        effects.add(insert(KEYS, order.substring(0, 2).concat(row.getKeyDigest()), key.build().toByteString()));
    }

    private static Effect insert(int table, ByteString key, ByteString row) {
        return new Effect(
                Effect.Kind.INSERT,
                Key.of(ByteString.copyFrom(new byte[] {(byte) table}).concat(key)),
                row);
    }

    private static long writtenBytes() throws IOException {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
    }
}
