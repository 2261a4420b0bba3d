package larkspur.storage;

import com.google.protobuf.ByteString;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import larkspur.storage.Effect.Kind;

/**
 * What one shard's rows cost as they fill with the orders of the {@code flash} workload, on a leader and a follower. Arguments:
 * an empty folder, and the number of orders, of which a sale gives a shard 1.25 million. Figures are µs of CPU an order for
 * three replicas, so the follower counts twice.
 */
final class GrowthBench {
    private enum Part {
        LEADER_WRITES,
        FOLLOWER_WRITES,
        KEY_READS,
        ORDER_READS,
        LISTS,
        CHECKPOINTS,
        MERGES
    }

    /** A shard takes about 1,000 orders a second, so this is a tick of 12 ms. */
    private static final int ORDERS_IN_TICK = 12;

    private static final int OPEN_ORDERS = 1000;
    private static final int RIPENING_ORDERS = 2500;
    /** Four fifths of a store's limit, which is where a checkpoint falls due on average. */
    private static final long CHECKPOINT_BYTES = 13 << 20;

    private static final int REPORTS = 4;
    private static final int SLOTS = 252;
    private static final ByteString ARCHIVED_KEYS = ByteString.copyFromUtf8("l");

    private final SaleOrders sale = new SaleOrders();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Part, Long> nanos = new EnumMap<>(Part.class);
    /** Swept between ticks, as the rest of a node's work sweeps the core's own caches. */
    private final byte[] otherWork = new byte[1 << 20];

    private final Path root;
    private final Rows leader;
    private final Rows follower;
    private final Draft draft;
    private int placed;
    private int frozenAt;
    private long listed;
    private long slowestListsNanos;

    private GrowthBench(Path root, Rows leader, Rows follower) {
        this.root = root;
        this.leader = leader;
        this.follower = follower;
        this.draft = new Draft(leader);
    }

    public static void main(String[] args) {
        Path root = Path.of(args[0]);
        try (FileDisk disk = new FileDisk(root)) {
            SortedEngine engine = new SortedEngine(disk, Fixtures.MERGES);
            Rows leader = new StoreFolder(disk, engine, "leader").recover(false);
            Rows follower = new StoreFolder(disk, engine, "follower").recover(false);
            new GrowthBench(root, leader, follower).run(Integer.parseInt(args[1]));
            leader.database().close();
            follower.database().close();
        }
    }

    private void run(int orders) {
        for (int report = 1; report <= REPORTS; report++) {
            int before = placed;
            while (placed < orders / REPORTS * report) {
                tick();
                checkpointIfDue();
            }
            report(placed - before);
        }
    }

    private void tick() {
        int first = placed;
        placed += ORDERS_IN_TICK;
        Arrays.fill(otherWork, (byte) first);
        List<Effect> writes = new ArrayList<>();
        List<ByteString> keys = new ArrayList<>();
        List<ByteString> reads = new ArrayList<>();
        List<Key> lists = new ArrayList<>();
        for (int order = first; order < placed; order++) {
            addWrites(order, writes);
            keys.add(sale.idempotencyKey(order).toByteString());
            keys.add(Key.of(ARCHIVED_KEYS.concat(keys.getLast().substring(1))).toByteString());
            if (random.nextInt(20) == 0) {
                keys.add(sale.idempotencyKey(recent(first)).toByteString());
            }
            // Of 2.7 reads of an order, about half come after it has finished.
            reads.add(sale.orderKey(recent(first - OPEN_ORDERS)).toByteString());
            if (random.nextInt(10) < 3) {
                lists.add(sale.listStart(recent(first)));
            }
        }
        writes.add(new Effect(Kind.INSERT, slots(first), sale.value(120 * ORDERS_IN_TICK, 120 * ORDERS_IN_TICK)));
        if (first >= OPEN_ORDERS) {
            writes.add(new Effect(Kind.DELETE, slots(first - OPEN_ORDERS), ByteString.EMPTY));
        }
        time(Part.KEY_READS, 1, () -> keys.forEach(draft::get));
        time(Part.ORDER_READS, 1, () -> reads.forEach(draft::get));
        long began = System.nanoTime();
        time(Part.LISTS, 1, () -> lists.forEach(this::list));
        slowestListsNanos = Math.max(slowestListsNanos, System.nanoTime() - began);
        commit(writes);
    }

    private int recent(int latest) {
        return Math.max(0, latest - 1 - (int) (random.nextExponential() * OPEN_ORDERS));
    }

    private void addWrites(int order, List<Effect> writes) {
        writes.add(new Effect(Kind.INSERT, sale.idempotencyKey(order), sale.value(14, 4)));
        writes.add(new Effect(Kind.INSERT, sale.orderKey(order), ByteString.EMPTY));
        int finished = order - OPEN_ORDERS;
        if (finished >= 0) {
            writes.add(new Effect(Kind.PUT, sale.orderKey(finished), sale.value(120, 80)));
        }
    }

    /** The row of all changes to slots in the tick that placed this order. */
    private static Key slots(int order) {
        return new Key(ByteBuffer.allocate(5)
                .put((byte) SLOTS)
                .putInt(order / ORDERS_IN_TICK)
                .array());
    }

    private void list(Key from) {
        byte[] to = from.bytes().clone();
        to[to.length - 1]++;
        long last = listed + SaleOrders.PAGE;
        draft.scan(from, new Key(to), (_, _) -> ++listed <= last);
    }

    private void commit(List<Effect> writes) {
        Position position = new Position(1, leader.applied().index() + 1);
        ByteString[] entry = new ByteString[1];
        time(Part.LEADER_WRITES, 1, () -> {
            for (Effect write : writes) {
                draft.write(write.kind(), write.key().toByteString(), write.value());
            }
            entry[0] = draft.seal();
            draft.commit(position);
        });
        time(Part.FOLLOWER_WRITES, 2, () -> follower.apply(entry[0], position));
    }

    private void checkpointIfDue() {
        if (leader.stage() == Rows.Stage.IDLE && leader.recentBytes() > CHECKPOINT_BYTES) {
            time(Part.CHECKPOINTS, 1, leader::freeze);
            time(Part.CHECKPOINTS, 2, follower::freeze);
            frozenAt = placed;
        } else if (leader.stage() == Rows.Stage.FROZEN && placed - frozenAt > RIPENING_ORDERS) {
            long before = backgroundNanos();
            time(Part.CHECKPOINTS, 1, () -> leader.write(Fixtures.IMMEDIATE, () -> {}));
            time(Part.CHECKPOINTS, 2, () -> follower.write(Fixtures.IMMEDIATE, () -> {}));
            // A node has idle time for merges, which this process must make.
            nanos.merge(Part.MERGES, (backgroundNanos() - before) * 3 / 2, Long::sum);
        }
    }

    private void time(Part part, int replicas, Runnable work) {
        // Asking for a thread's CPU time costs a system call, so only the part that sleeps is timed by it.
        LongSupplier clock = part == Part.CHECKPOINTS ? GrowthBench::ownNanos : System::nanoTime;
        long before = clock.getAsLong();
        work.run();
        nanos.merge(part, replicas * (clock.getAsLong() - before), Long::sum);
    }

    private void report(int orders) {
        File[] files = Objects.requireNonNull(
                root.resolve("stores/leader/rows").toFile().listFiles());
        System.out.printf("%,d orders:", placed);
        nanos.forEach((part, spent) -> System.out.printf(" %s %.1f", part, spent / 1e3 / orders));
        System.out.printf(
                " | sum %.1f | %d B an order, %d files, slowest tick's lists %.1f ms%n",
                nanos.values().stream().mapToLong(Long::longValue).sum() / 1e3 / orders,
                Arrays.stream(files).mapToLong(File::length).sum() / placed,
                Arrays.stream(files)
                        .filter(file -> file.getName().endsWith(Database.IMMUTABLE_SUFFIX))
                        .count(),
                slowestListsNanos / 1e6);
        nanos.clear();
        slowestListsNanos = 0;
    }

    private static long ownNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Of the merges' thread, once it is idle. */
    private static long backgroundNanos() {
        return CompletableFuture.supplyAsync(GrowthBench::ownNanos, Fixtures.MERGES)
                .join();
    }
}
