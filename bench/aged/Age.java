package larkspur.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.client.IdempotencyKeys;
import larkspur.engine.transactions.TableByte;
import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.intake.Intake;
import larkspur.intake.v1.KeyRow;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Totals;
import larkspur.node.SealedTables;
import larkspur.platform.Buckets;
import larkspur.platform.ShardMap;
import larkspur.platform.ShardRange;
import larkspur.spi.SealedTable;

/**
 * Puts a week of finished orders under the rows of stopped nodes. They are copies of some model orders, with new times and keys, and belong
 * to the load's customers. The files depend only on the arguments, so every machine of a cluster can fill its own folders.
 *
 * <p>`models FOLDERS FILE` saves the finished orders of some data folders as models. `fill FOLDERS FILE` writes the week, as the system
 * properties `age.*` describe it. FOLDERS has commas between. Replicas among them share their files as hard links.
 */
public final class Age {
    private static final int KEYS = tableOf('k');
    private static final int ORDERS = tableOf('o');
    private static final Key TOTALS = new Key(new byte[] {(byte) tableOf('t')});
    /** A shorter one lets the days fall due for the archive sooner. */
    private static final long MINUTE = Long.getLong("age.minuteMillis", 60_000);

    private static final int MINUTES = 7 * 24 * 60;
    private static final int DAYS = 7;
    private static final int SAMPLED_CUSTOMERS = 2000;
    private static final int MOST_TEMPLATES = 20_000;
    private static final Sealing SEALING = SealedTables.sealing();
    private static final IndexCache CACHE = new IndexCache(0);

    private record Template(byte[] lines, byte[] address, byte[] rest, long total, String status, String sku) {}

    private record Replica(Path root, FileDisk disk, String folder, FileSet files) {
        int shard() {
            return Integer.parseInt(folder.replaceAll("\\D", ""));
        }
    }

    private record Customer(int number, String name, byte[] prefix) {}

    /** The minutes that one run or file covers, counted from the first order. */
    private record Period(int firstMinute, int minutes, boolean isFinal) {}

    private record Row(byte[] key, byte[] value) {}

    private final List<Template> templates = new ArrayList<>();
    private final AtomicLongArray ordersByMinute = new AtomicLongArray(MINUTES);
    private final AtomicLongArray totalByMinute = new AtomicLongArray(MINUTES);
    private final int customers = Integer.getInteger("age.customers");
    private final double ordersAMinute = (double) Long.getLong("age.orders") / customers / MINUTES;
    private final long firstMillis = (Long.getLong("age.untilMillis") / MINUTE - 1 - MINUTES) * MINUTE;
    private final PrintWriter sample;

    private Age(Path models, PrintWriter sample) throws IOException {
        this.sample = sample;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(models))) {
            for (OrderRow row; (row = OrderRow.parseDelimitedFrom(in)) != null; ) {
                templates.add(templateOf(row));
            }
        }
    }

    public static void main(String[] args) throws IOException {
        List<Replica> replicas = Stream.of(args[1].split(","))
                .map(Path::of)
                .flatMap(Age::replicasIn)
                .toList();
        if (args[0].equals("models")) {
            saveModels(replicas, Path.of(args[2]));
            return;
        }
        Path notes = Path.of(System.getProperty("age.notes"));
        try (PrintWriter sample = new PrintWriter(notes.resolve("orders.txt").toFile(), UTF_8);
                PrintWriter minutes = new PrintWriter(notes.resolve("minutes.txt").toFile(), UTF_8)) {
            Age age = new Age(Path.of(args[2]), sample);
            age.fill(replicas);
            for (int minute = 0; minute < MINUTES; minute++) {
                minutes.println(age.firstMillis + minute * MINUTE + " " + age.ordersByMinute.get(minute) + " "
                        + age.totalByMinute.get(minute));
            }
        }
    }

    private void fill(List<Replica> replicas) throws IOException {
        ShardMap map = new ShardMap(Integer.getInteger("age.founded"), Integer.getInteger("age.shards"));
        int[] buckets = IntStream.rangeClosed(0, customers)
                .parallel()
                .map(number -> Buckets.of("customer-" + number))
                .toArray();
        for (Replica replica : replicas) {
            if (replica.shard() >= map.count() || !replica.files.sealed().all.isEmpty()) {
                throw new IOException(replica.root.resolve(replica.folder)
                        + " has sealed files already, or the cluster has more shards than were given");
            }
        }
        for (List<Replica> alike : replicas.stream().collect(Collectors.groupingBy(Replica::shard)).values()) {
            fill(alike, customersOf(map.rangeOf(alike.getFirst().shard()), buckets), !Boolean.getBoolean("age.unsealed"));
        }
    }

    private static int tableOf(char name) {
        return Byte.toUnsignedInt(TableByte.of(Intake.NUMBER, name));
    }

    private static Stream<Replica> replicasIn(Path root) {
        FileDisk disk = new FileDisk(root);
        return disk.list("stores").stream()
                .filter(name -> name.startsWith("orders-"))
                .map(name -> "stores/" + name + "/rows")
                .map(folder -> new Replica(
                        root,
                        disk,
                        folder,
                        new FileSet(
                                disk, CACHE, folder, Manifest.read(disk, folder).orElseThrow())));
    }

    private static void saveModels(List<Replica> replicas, Path file) throws IOException {
        Key from = Key.startOf(ORDERS);
        SealedTable rules = SEALING.tables().get(ORDERS);
        int saved = 0;
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            for (Replica replica : replicas) {
                try (MergedFiles rows =
                        new MergedFiles(replica.files.files(), from, Key.startOf(ORDERS + 1), new BlockPool())) {
                    for (boolean more = rows.seek(from); more && saved < MOST_TEMPLATES; more = rows.next()) {
                        if (rules.examine(rows.row().keyInTable(), rows.row().value()).finished()) {
                            OrderRow.parseFrom(rows.row().value()).writeDelimitedTo(out);
                            saved++;
                        }
                    }
                }
            }
        }
    }

    private static Template templateOf(OrderRow row) throws IOException {
        Basket basket = Basket.parseFrom(row.getBasket());
        return new Template(
                basket.toBuilder().clearShipTo().build().toByteArray(),
                Basket.newBuilder().setShipTo(basket.getShipTo()).build().toByteArray(),
                row.toBuilder().clearBasket().clearKeyDigest().clearStampAheadMillis().build().toByteArray(),
                row.getTotal(),
                row.getStatus().name(),
                basket.getLines(0).getSku());
    }

    /** In the order of their keys. */
    private List<Customer> customersOf(ShardRange range, int[] buckets) {
        return IntStream.rangeClosed(1, customers)
                .parallel()
                .filter(number -> range.contains(buckets[number]))
                .mapToObj(number -> new Customer(
                        number,
                        "customer-" + number,
                        OrderRef.prefixOf("customer-" + number).toByteArray()))
                .sorted((one, other) -> Arrays.compareUnsigned(one.prefix, other.prefix))
                .toList();
    }

    /** Newest first. On average a store has half a day of hourly runs, or five small files since its last purge. */
    private static List<Period> periods(int hours) {
        int day = (MINUTES - 60 * hours) / DAYS;
        List<Period> periods = new ArrayList<>();
        IntStream.range(0, DAYS).forEach(number -> periods.add(new Period(number * day, day, true)));
        IntStream.range(0, hours).forEach(number -> periods.add(new Period(DAYS * day + number * 60, 60, false)));
        return periods.reversed();
    }

    private void fill(List<Replica> replicas, List<Customer> owners, boolean sealed) throws IOException {
        long before = orders();
        FileSet first = replicas.getFirst().files;
        if (sealed) {
            List<SealedRun> runs = periods(12).parallelStream()
                    .flatMap(period -> Stream.of(KEYS, ORDERS).map(table -> seal(first, table, period, owners)))
                    .toList();
            replicas.forEach(replica -> addRuns(replicas.getFirst(), replica, runs));
        } else {
            List<SortedFile> files = periods(5).parallelStream()
                    .map(period -> first.write(true, Block.Packing.SMALL, writer -> Stream.of(KEYS, ORDERS)
                            .forEach(table -> new Rows(table, period).write(owners, writer::add))))
                    .toList();
            replicas.forEach(replica -> addFiles(replicas.getFirst(), replica, files));
        }
        for (Replica replica : Boolean.getBoolean("age.counted") ? replicas : List.<Replica>of()) {
            count(replica, orders() - before);
        }
    }

    private long orders() {
        return IntStream.range(0, MINUTES).mapToLong(ordersByMinute::get).sum();
    }

    private SealedRun seal(FileSet set, int table, Period period, List<Customer> owners) {
        SealedTable rules = SEALING.tables().get(table);
        try (RunWriter writer = new RunWriter(set, rules, SEALING.fileBytes())) {
            new Rows(table, period).write(owners, row -> writer.add(row, rules.examine(row.keyInTable(), row.value())));
            return new SealedRun(writer.finish(), writer.isListed(), period.isFinal);
        }
    }

    private static void addRuns(Replica source, Replica replica, List<SealedRun> runs) {
        replica.files.replaceSealed(new SealedRuns(runs).map(file -> {
            if (!replica.equals(source)) {
                link(source, file.name(), replica, file.name());
            }
            return Stream.of(new SealedFile(replica.disk, CACHE, replica.folder, replica.files.absent, file.summary));
        }));
    }

    private static void addFiles(Replica source, Replica replica, List<SortedFile> files) {
        Manifest manifest = Manifest.read(replica.disk, replica.folder).orElseThrow();
        List<Manifest.Entry> entries = new ArrayList<>(manifest.files());
        long number = manifest.number() + files.size();
        for (SortedFile file : files) {
            String name = Manifest.nameOf(++number, Database.IMMUTABLE_SUFFIX);
            link(source, file.name, replica, name);
            entries.add(new Manifest.Entry(name, OptionalLong.of(file.fingerprint), Cut.NONE));
        }
        new Manifest(number + 1, manifest.checkpoint(), entries, manifest.runs()).write(replica.disk, replica.folder);
    }

    private static void link(Replica from, String name, Replica to, String newName) {
        try {
            Files.createLink(to.root.resolve(to.folder, newName), from.root.resolve(from.folder, name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds the orders to the shard's count of those that it has accepted. All replicas must have checkpointed their whole log. */
    private static void count(Replica replica, long orders) throws IOException {
        try (Database rows = new SortedEngine(replica.disk, _ -> {}).open(replica.folder, () -> {})) {
            Totals totals = Totals.parseFrom(rows.get(TOTALS));
            ByteString raised = totals.toBuilder()
                    .setAccepted(totals.getAccepted() + orders)
                    .build()
                    .toByteString();
            rows.write(SortedEffects.of(Stream.of(new Effect(Effect.Kind.PUT, TOTALS, raised))), rows.checkpoint());
        }
    }

    /** One table's rows of one period. Each customer's depend only on its number, so both tables get the same orders. */
    private final class Rows {
        private final int table;
        private final Period period;
        private final MessageDigest sha;
        private final ByteBuffer effect = ByteBuffer.allocate(1 << 16);
        private final EffectReader reader = new EffectReader();

        Rows(int table, Period period) {
            this.table = table;
            this.period = period;
            try {
                sha = MessageDigest.getInstance("SHA-256");
            } catch (NoSuchAlgorithmException e) {
                throw new AssertionError(e);
            }
        }

        void write(List<Customer> owners, Consumer<EffectReader> out) {
            List<Row> bucket = new ArrayList<>();
            for (int at = 0; at < owners.size(); at++) {
                addOrdersOf(owners.get(at), bucket);
                if (at + 1 == owners.size() || !Arrays.equals(owners.get(at).prefix, 0, 2, owners.get(at + 1).prefix, 0, 2)) {
                    bucket.sort((one, other) -> Arrays.compareUnsigned(one.key, other.key));
                    bucket.forEach(row -> out.accept(effectOf(row)));
                    bucket.clear();
                }
            }
        }

        private void addOrdersOf(Customer customer, List<Row> rows) {
            SplittableRandom random = new SplittableRandom((long) customer.number * MINUTES + period.firstMinute);
            for (int left = (int) (2 * random.nextDouble() * ordersAMinute * period.minutes + random.nextDouble());
                    left > 0;
                    left--) {
                int minute = period.firstMinute + random.nextInt(period.minutes);
                long stamp = ((firstMillis + minute * MINUTE) << OrderRef.FINE_BITS)
                        + random.nextLong(MINUTE << OrderRef.FINE_BITS);
                String key = IdempotencyKeys.of(stamp >>> OrderRef.FINE_BITS, random);
                Template template = templates.get(random.nextInt(templates.size()));
                sha.update(customer.prefix);
                byte[] digest = sha.digest(key.getBytes(UTF_8));
                if (table == KEYS) {
                    rows.add(keyRow(customer, digest, stamp));
                    continue;
                }
                rows.add(orderRow(customer, digest, stamp, template));
                ordersByMinute.incrementAndGet(minute);
                totalByMinute.addAndGet(minute, template.total);
                if (customer.number % Math.max(1, customers / SAMPLED_CUSTOMERS) == 0) {
                    String id = OrderRef.of(customer.name, stamp).id();
                    sample.println(
                            String.join(" ", customer.name, id, key, "" + template.total, template.status, template.sku));
                }
            }
        }

        /** The digests are those of ClientKeys, for the payment token tok_aged. */
        private Row keyRow(Customer customer, byte[] digest, long stamp) {
            sha.update(digest);
            KeyRow row = KeyRow.newBuilder()
                    .setStamp(stamp)
                    .setTokenDigest(ByteBuffer.wrap(sha.digest("tok_aged".getBytes(UTF_8))).getLong())
                    // The store has run for only a minute, so by its count these orders came before it began.
                    .setAcceptedElapsedMillis((stamp >>> OrderRef.FINE_BITS) - firstMillis - MINUTES * MINUTE)
                    .setDateFromStampMillis(0)
                    .build();
            return new Row(
                    ByteBuffer.allocate(17).put((byte) KEYS).put(customer.prefix, 0, 2).put(digest, 0, 14).array(),
                    row.toByteArray());
        }

        private Row orderRow(Customer customer, byte[] digest, long stamp, Template template) {
            byte[] address = templates.get(customer.number % templates.size()).address;
            byte[] basket = ByteBuffer.allocate(template.lines.length + address.length).put(template.lines).put(address).array();
            byte[] own = OrderRow.newBuilder()
                    .setBasket(ByteString.copyFrom(basket))
                    .setKeyDigest(ByteString.copyFrom(digest, 0, 14))
                    .build()
                    .toByteArray();
            return new Row(
                    ByteBuffer.allocate(9 + customer.prefix.length).put((byte) ORDERS).put(customer.prefix).putLong(~stamp).array(),
                    ByteBuffer.allocate(own.length + template.rest.length).put(own).put(template.rest).array());
        }

        private EffectReader effectOf(Row row) {
            putLength(effect.clear().put(Effect.Kind.INSERT.number), row.key.length).put(row.key);
            putLength(effect, row.value.length).put(row.value);
            reader.over(effect.array(), 0, effect.position()).nextWithoutHash();
            return reader;
        }

        private static ByteBuffer putLength(ByteBuffer out, int length) {
            return length < 128 ? out.put((byte) length) : out.put((byte) (length | 0x80)).put((byte) (length >>> 7));
        }
    }
}
