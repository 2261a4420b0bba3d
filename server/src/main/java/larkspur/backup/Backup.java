package larkspur.backup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import larkspur.api.v1.NodeReport;
import larkspur.archive.ObjectStore;
import larkspur.archive.RemountWatch;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreProbe;
import larkspur.archive.StoreThreads;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.ClusterShape;
import larkspur.directory.v1.Settings;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.BackupWait;
import larkspur.engine.transactions.NodeContext;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the cluster's backup: it ships the groups that it leads. Use it on the loop. */
public final class Backup {
    private static final Logger LOG = LoggerFactory.getLogger(Backup.class);

    /** How long a node that is stopping waits for its segments before it hands its groups over. */
    private static final Duration LONGEST_FLUSH = Duration.ofMillis(500);

    private static final int SEGMENT_THREADS = 32;

    /** The bulk work rests twice as long as it has computed, so that a node of one core keeps two thirds of that for its orders. */
    private static final int RESTS_TO_WORK = 2;

    /** How a node reaches stores. See {@link Destination} for the executors. */
    public record Setup(Function<StoreAddress, ObjectStore> open, StoreThreads segments, StoreThreads bulk) {
        /** It starts no thread until there is a backup. */
        public static Setup real() {

            return new Setup(
                    StoreAddress::open,
                    StoreThreads.pool("backup-", SEGMENT_THREADS, Runnable::run),
                    StoreThreads.pool("backup-bulk-", 1, task -> {
                        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
                        long before = threads.getCurrentThreadCpuTime();
                        task.run();
                        LockSupport.parkNanos(RESTS_TO_WORK * (threads.getCurrentThreadCpuTime() - before));
                    }));
        }
    }

    private final NodeContext world;
    private final Stores stores;
    private final Setup setup;
    private final ClusterSecret secret;
    private final Supplier<ClusterShape> shape;
    private final Supplier<Settings> clusterSettings;
    private final RemountWatch remounts;
    private StoreWorker segments;
    private StoreWorker bulk;
    private final AtomicInteger chains = new AtomicInteger();
    private final Map<GroupId, LedGroup> led = new LinkedHashMap<>();
    private final Map<GroupId, Shipper> shippers = new LinkedHashMap<>();
    private BackupSettings settings = BackupSettings.OFF;
    private int revision;
    private long changedNanos;

    /** Null while there is no backup, or its store is being opened. */
    private @Nullable Destination destination;

    public Backup(
            NodeContext world,
            Stores stores,
            Setup setup,
            ClusterSecret secret,
            Supplier<ClusterShape> shape,
            Supplier<Settings> clusterSettings) {
        this.world = world;
        this.stores = stores;
        this.setup = setup;
        this.secret = secret;
        this.shape = shape;
        this.clusterSettings = clusterSettings;
        this.remounts = new RemountWatch(world.loop(), setup.segments(), setup.open(), this::startOver);
        renewWorkers();
    }

    /** What is left of the work on an earlier store keeps that store's threads. */
    private void renewWorkers() {
        segments = new StoreWorker(world.loop(), setup.segments().fresh(), "The backup is falling behind");
        StoreAddress address = settings.store();
        StoreWorker renewed = segments;
        segments.expectPromptAnswers(() -> Optional.of(address).filter(_ -> renewed.equals(segments)), remounts);
        bulk = new StoreWorker(world.loop(), setup.bulk().fresh(), "The backup may not be whole");
    }

    /** Takes the cluster's settings, which may be unchanged, and the revision of the one that names the store. */
    public void follow(BackupSettings next, int nextRevision) {
        boolean moved = !next.store().equals(settings.store()) || (next.isOn() && nextRevision != revision);
        settings = next;
        revision = nextRevision;
        if (moved) {
            LOG.info(next.isOn() ? "Backing up to " + next.store() : "The backup has been turned off");
            startOver();
        }
    }

    private void startOver() {
        shippers.values().forEach(Shipper::stop);
        shippers.clear();
        destination = null;
        renewWorkers();
        changedNanos = world.loop().nanoTime();
        if (settings.isOn()) {
            open(settings.store());
        }
    }

    /** Call it as a term begins, with or without a backup. */
    public static void beginTerm(Store store) {
        new Ancestry(store).noteColdStart();
    }

    /** Call it once the term's services have started, with or without a backup. */
    public void lead(LedGroup group) {
        forgetEndedTerms();
        led.put(group.id(), group);
        group.fence().awaitBackup(() -> {
            Shipper shipper = shippers.get(group.id());
            return !settings.isOn() || (shipper != null && shipper.hasFoundNoLaterHistory());
        });
        ship(group);
    }

    /** Holds nothing back unless the cluster has {@code --backup-wait}. */
    public BackupWait waitOn(Placement placement) {
        return (store, task) -> {
            if (settings.isOn() && settings.waits()) {
                whenStored(placement.groupOf(store), task);
            } else {
                task.run();
            }
        };
    }

    private void whenStored(GroupId group, Runnable task) {
        Shipper shipper = shippers.get(group);
        LedGroup leading = led.get(group);
        if (leading != null && !leading.fence().isOpen()) {
            // A recovery must end before anything is shipped.
            task.run();
        } else if (shipper != null) {
            shipper.whenStored(task);
        }
    }

    /** Tries out a store that is about to be used, and calls back with why that failed, if it did. */
    public void probe(StoreAddress address, Consumer<Optional<String>> then) {
        long nonce = world.random().nextLong();
        StoreWorker trial =
                new StoreWorker(world.loop(), setup.segments().fresh(), "The backup's new place can't be used");
        trial.<Optional<String>>run(
                () -> {
                    try {
                        StoreProbe.check(setup.open().apply(address), nonce);
                        return Optional.empty();
                    } catch (FileSystemException e) {
                        // Its message may be a bare path.
                        return Optional.of("the node can't write there: " + e);
                    } catch (IOException e) {
                        return Optional.of(String.valueOf(e.getMessage()));
                    }
                },
                outcome -> then.accept(outcome.orElse(Optional.of("it can't be opened"))));
    }

    /** Ships what has committed, and runs the task soon whether or not that succeeds. */
    public void flush(Runnable then) {
        forgetEndedTerms();
        Set<Shipper> awaited = new LinkedHashSet<>(shippers.values());
        if (awaited.isEmpty()) {
            then.run();
            return;
        }
        Loop.Timer limit = world.loop().schedule(LONGEST_FLUSH, () -> {
            awaited.clear();
            then.run();
        });
        for (Shipper shipper : List.copyOf(awaited)) {
            shipper.whenStored(() -> {
                if (awaited.remove(shipper) && awaited.isEmpty()) {
                    limit.cancel();
                    then.run();
                }
            });
        }
    }

    /** Call it before the node hands its groups over. */
    public LastFlush beginStop() {
        return new LastFlush(world.loop(), () -> {
            forgetEndedTerms();
            return shippers.values();
        });
    }

    /** What splits must wait for, or "". A new shard's backup rests on its parent's at first. */
    public String holdsSplits() {
        if (!settings.isOn()) {
            return "";
        }

        forgetEndedTerms();
        return shippers.values().stream().filter(Shipper::isRestorable).count() < led.size()
                ? "the backup to catch up"
                : "";
    }

    public NodeReport.Backup status() {
        forgetEndedTerms();
        Duration lag = settings.isOn() && destination == null
                ? Duration.ofNanos(world.loop().nanoTime() - changedNanos)
                : shippers.values().stream()
                        .map(Shipper::lag)
                        .max(Duration::compareTo)
                        .orElse(Duration.ZERO);
        return NodeReport.Backup.newBuilder()
                .setStore(settings.store().place())
                .setLagMillis(lag.toMillis())
                .setGroupsWithoutBase(
                        settings.isOn()
                                ? led.size()
                                        - (int) shippers.values().stream()
                                                .filter(Shipper::hasBase)
                                                .count()
                                : 0)
                .setTrouble(segments.recentTrouble().or(bulk::recentTrouble).orElse(""))
                .build();
    }

    /** A bucket's client takes a good part of a second to make, so that is done off the loop. */
    private void open(StoreAddress address) {
        segments.run(() -> setup.open().apply(address), store -> {
            if (store.isPresent() && destination == null && address.equals(settings.store())) {
                destination = new Destination(
                        world.loop(),
                        world.wallClock(),
                        world.random(),
                        new BackupFiles(store.get(), secret),
                        address.place() + " " + address.endpoint(),
                        revision,
                        shape,
                        clusterSettings,
                        () -> settings.keep(),
                        segments,
                        bulk,
                        chains,
                        ConcurrentHashMap.newKeySet(),
                        new LinkedHashSet<>());
                forgetEndedTerms();
                led.values().forEach(this::ship);
            }
        });
    }

    private void ship(LedGroup group) {
        if (destination != null) {
            shippers.put(group.id(), new Shipper(destination, group, stores.tail(group.id())));
        }
    }

    private void forgetEndedTerms() {
        led.values().removeIf(group -> !group.isCurrent().getAsBoolean());
        shippers.keySet().retainAll(led.keySet());
    }
}
