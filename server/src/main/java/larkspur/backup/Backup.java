package larkspur.backup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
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
import java.util.stream.Stream;
import larkspur.api.v1.NodeReport;
import larkspur.archive.ObjectStore;
import larkspur.archive.RemountWatch;
import larkspur.archive.SecondCopies;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreThreads;
import larkspur.archive.StoreWorker;
import larkspur.backup.v1.ClusterShape;
import larkspur.directory.v1.Settings;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.BackupWait;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Feature;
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

    /** A failure shows in the status for a minute, so the alarm stays on. */
    private static final Duration LONGEST_BETWEEN_TRIALS = Duration.ofSeconds(30);

    private static final int SEGMENT_THREADS = 32;

    /** The bulk work rests twice as long as it has computed, so that a node of one core keeps two thirds of that for its orders. */
    private static final int RESTS_TO_WORK = 2;

    /** How a node reaches stores. See {@link Destination} for the executors. */
    public record Setup(Function<StoreAddress, ObjectStore> open, StoreThreads segments, StoreThreads bulk) {
        /** It starts no thread until there is a backup. */
        public static Setup real(Function<StoreAddress, ObjectStore> open) {
            return new Setup(
                    open,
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
    private final BackupClock clock;
    private final ClusterSecret secret;
    private final Supplier<ClusterShape> shape;
    private final Supplier<Settings> clusterSettings;
    private final RemountWatch remounts;
    private final PlaceTrials trials;
    private final SealedFileRestore sealedFiles;
    private StoreWorker segments;
    private StoreWorker bulk;
    private final AtomicInteger chains = new AtomicInteger();
    private final Map<GroupId, LedGroup> led = new LinkedHashMap<>();
    private final Map<GroupId, Shipper> shippers = new LinkedHashMap<>();

    /** Those whose terms have ended before the store had all their entries. A node that stops makes sure that an heir has shipped the rest. */
    private final Map<GroupId, Shipper> behind = new LinkedHashMap<>();

    private BackupSettings settings = BackupSettings.OFF;
    private int revision;
    private long changedNanos;
    private Runnable onStartOver = () -> {};

    /** Null while there is no backup, or its store is being opened. */
    private @Nullable Destination destination;

    public Backup(
            NodeContext world,
            Stores stores,
            Setup setup,
            BackupClock clock,
            ClusterSecret secret,
            Supplier<ClusterShape> shape,
            Supplier<Settings> clusterSettings) {
        this.world = world;
        this.stores = stores;
        this.setup = setup;
        this.clock = clock;
        this.secret = secret;
        this.shape = shape;
        this.clusterSettings = clusterSettings;
        this.trials = new PlaceTrials(world, setup, secret);
        this.sealedFiles = new SealedFileRestore(world.loop(), stores.absentFiles(), setup, secret);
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
        behind.clear();
        destination = null;
        renewWorkers();
        changedNanos = world.loop().nanoTime();
        if (settings.isOn() && !settings.store().lacksKeys()) {
            open(settings.store());
            tryUntilUsable(segments, Duration.ofSeconds(1));
        }
        onStartOver.run();
    }

    /** The task runs whenever the store has been left, or mounted anew after a hang. */
    public void whenStartingOver(Runnable task) {
        onStartOver = task;
    }

    /** Opens the part of a backup's store that has the archive's second copies. It blocks, and any thread may call it. */
    public SecondCopies secondCopiesAt(StoreAddress address) {
        ObjectStore store = setup.open().apply(address);
        return new SecondCopies(store, secret, () -> {
            if (Restore.lineagesIn(store).isEmpty()) {
                throw new IOException("%s, which keeps the archive's second copies, holds no backup. Is it mounted?"
                        .formatted(store));
            }
        });
    }

    /** Call it as a term begins, with or without a backup. */
    public static void beginTerm(Store store) {
        new Ancestry(store).noteColdStart();
    }

    /** Call it once the term's services have started, with or without a backup. */
    public void lead(LedGroup group) {
        forgetEndedTerms();
        led.put(group.id(), group);

        group.fence().addWitness(new StoreWitness(() -> settings, () -> Optional.ofNullable(shippers.get(group.id()))));
        ship(group);
    }

    /** Holds no answer back unless the cluster has {@code --backup-wait}. */
    public BackupWait waitOn(Placement placement) {
        return new BackupWait() {
            @Override
            public void then(StoreId store, Runnable task) {
                hold(placement.groupOf(store), task, true);
            }

            @Override
            public void thenAnswer(StoreId store, Runnable task) {
                hold(placement.groupOf(store), task, false);
            }

            @Override
            public boolean allowsSplit(StoreId store, int child) {
                Shipper shipper = shippers.get(placement.groupOf(store));
                return !settings.isOn() || (shipper != null && shipper.allowsSplit(child));
            }
        };
    }

    private void hold(GroupId group, Runnable task, boolean passesIfClosed) {
        if (!settings.isOn() || !settings.waits()) {
            task.run();
            return;
        }
        Shipper shipper = shippers.get(group);
        LedGroup leading = led.get(group);
        if (passesIfClosed && leading != null && !leading.fence().isOpen()) {
            // A recovery must end before anything is shipped.
            task.run();
        } else if (shipper != null) {
            shipper.whenPromised(task);
        }
    }

    /** Has these nodes try out a store that is about to be used, and calls back with why one of them can't use it, if one can't. */
    public void probe(StoreAddress address, Collection<Integer> nodes, Consumer<Optional<String>> then) {
        boolean asksPeers = Feature.BACKUP_PLACE_TRIALS.isOnAt(shape.get().getClusterVersion());
        trials.tryEverywhere(
                address,
                nodes.stream().filter(node -> asksPeers && node != world.node()).toList(),
                then);
    }

    /** A node that was down or cut off has not been asked, and nobody is at a cluster's first start. It may lead nothing for a long time. */
    private void tryUntilUsable(StoreWorker current, Duration pause) {
        if (!current.equals(segments)) {
            return;
        }
        trials.tryInUse(current, settings.store(), objection -> {
            if (current.equals(segments)) {
                objection.ifPresent(cause -> {
                    current.complain("this node can't use %s: %s".formatted(settings.store(), cause));
                    Duration longer = Collections.min(List.of(pause.multipliedBy(2), LONGEST_BETWEEN_TRIALS));
                    world.loop().schedule(pause, () -> tryUntilUsable(current, longer));
                });
            }
        });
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
        return new LastFlush(
                world.loop(),
                () -> {
                    forgetEndedTerms();
                    return Stream.concat(shippers.values().stream(), behind.values().stream())
                            .toList();
                },
                () -> settings.isOn() && destination == null);
    }

    public NodeReport.Backup status() {
        forgetEndedTerms();
        Duration lag = settings.isOn() && destination == null
                ? Duration.ofNanos(world.loop().nanoTime() - changedNanos)
                : shippers.values().stream()
                        .map(Shipper::lag)
                        .max(Duration::compareTo)
                        .orElse(Duration.ZERO);
        return sealedFiles
                .status()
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
                        clock,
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
        shippers.forEach((group, shipper) -> {
            if (!led.containsKey(group) && shipper.leaveToHeir()) {
                behind.put(group, shipper);
            }
        });
        shippers.keySet().retainAll(led.keySet());
    }
}
