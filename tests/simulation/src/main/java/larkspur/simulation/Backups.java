package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupFiles;
import larkspur.backup.Restore;
import larkspur.backup.SealedFileRestore;
import larkspur.load.history.Micros;
import larkspur.platform.ClusterSecret;
import larkspur.platform.ShardMap;
import larkspur.platform.ShardRange;
import larkspur.testkit.SimulatedDisk;

/** Copies all nodes' disks, and starts nodes on such a copy: in the cluster's place, or beside it. */
final class Backups {
    /** A simulator executes a late call after 30 s at most, and a packet or a request is delayed for less than that. */
    static final Duration UNTIL_ALL_IS_QUIET = Duration.ofSeconds(35);

    private static final ByteString SOURCE = SealedFileRestore.sourceOf(
            StoreAddress.ofFolder("/backup"), ClusterSecret.of(Fleet.CLUSTER_SECRET), Fleet.CLUSTER_SECRET);

    /** Every node's disk at one instant. */
    record Copy(long micros, SortedMap<Integer, SimulatedDisk> disks) {}

    /** @param members takes the nodes and their caretaker back to the time of the copy */
    record CopyWithMembers(Copy copy, Runnable members) {}

    private final World world;
    private final Story story;
    private final Fleet fleet;
    private final List<Fork> forks = new ArrayList<>();

    /** Those that run, each with the index of its fork. */
    private final Map<Fleet, Integer> unannouncedTwins = new HashMap<>();

    private final SortedSet<Long> absentMicros = new TreeSet<>();
    private final Runnable founders;
    private Duration downtime = UNTIL_ALL_IS_QUIET;
    private Optional<Supplier<Duration>> failingAfterEarlyStart = Optional.empty();

    Backups(World world) {
        this.world = world;
        this.story = world.story;
        this.fleet = world.fleet;
        this.founders = fleet.noteMembers();
    }

    Forks forks() {
        return new Forks(List.copyOf(forks), fleet.closures(), world.plan);
    }

    /** From now on a seed's restores leave the sealed files in the backup, which fails to give most of them for some time after the start. */
    void openEarly(Supplier<Duration> failing) {
        failingAfterEarlyStart = Optional.of(failing);
    }

    Optional<ByteString> earlySource() {
        return Optional.of(SOURCE).filter(_ -> failingAfterEarlyStart.isPresent());
    }

    private void watchAbsentFiles() {
        world.simulation.loop().schedule(Duration.ofSeconds(1), () -> {
            if (areFilesAbsent()) {
                story.count("seconds in which sealed files were absent", 1);
                absentMicros.add(story.micros());
            }
            watchAbsentFiles();
        });
    }

    /** Whether an open shard may still have been deciding orders that had waited for a file. It tries them every five seconds. */
    boolean mayAwaitFiles(long micros) {
        return !absentMicros.subSet(micros - 10_000_000, micros + 1_000_000).isEmpty();
    }

    /** Whether a node that runs still lacks sealed files. */
    boolean areFilesAbsent() {
        return fleet.inService().stream()
                .filter(fleet::isAlive)
                .anyMatch(node -> fleet.node(node).backup().status().getAbsentBytes() > 0);
    }

    /** After a short one, calls of the nodes that were killed are still on their way. */
    void setDowntime(Duration time) {
        downtime = time;
    }

    Copy take() {
        story.tell("all disks are copied");
        fleet.leases().noteCopy();
        SortedMap<Integer, SimulatedDisk> disks = new TreeMap<>();
        fleet.inService()
                .forEach(node -> disks.put(node, fleet.cluster().disk(node).backUp()));
        return new Copy(story.micros(), disks);
    }

    CopyWithMembers takeWithMembers() {
        List<Runnable> steps = List.of(fleet.noteMembers(), world.caretaker.noteWishes());
        return new CopyWithMembers(take(), () -> steps.forEach(Runnable::run));
    }

    /** Nodes that have joined since the copy are left out, and those that have been switched off since are back. */
    void restore(CopyWithMembers taken) {
        goBackTo(taken.members);
        restore(taken.copy);
        story.count("restores among joins and drains", 1);
    }

    /** Restores the founders alone from the continuous backup. */
    void restoreFounders(Restore.Choice choice) {
        goBackTo(() -> {
            founders.run();
            world.caretaker.forgetWishes();
        });
        restoreFromStore(choice);
    }

    private void goBackTo(Runnable members) {
        fleet.inService().forEach(fleet.cluster()::kill);
        fleet.leaders().forgetTerms(fleet.all());
        members.run();
    }

    /** The founders' disks as {@code larkspur restore --from} makes them from the continuous backup. They need no mark. */
    Copy fromStore(Restore.Choice choice) throws IOException {
        return fromStore(choice, world.plan.founders());
    }

    Copy fromStore(Restore.Choice choice, List<Integer> founders) throws IOException {
        SortedMap<Integer, SimulatedDisk> disks = new TreeMap<>();
        founders.forEach(node -> disks.put(node, new SimulatedDisk(world.simulation.newRandom())));
        Restore restore = new Restore(new BackupFiles(world.backupStore, Fleet.CLUSTER_SECRET), choice, Runnable::run);
        SortedMap<Integer, Instant> reached = restore.into(
                fleet.founding(),
                restore.settings(),
                disks.entrySet().stream()
                        .map(disk -> new Restore.Folder(
                                disk.getKey(), disk.getValue(), fleet.plant().engineOfARestore(disk.getValue())))
                        .toList(),
                world.plan.storage(),
                Runnable::run,
                Runnable::run);
        return new Copy(
                reached.values().stream()
                        .mapToLong(time -> Fleet.trueMicros(Micros.of(time)))
                        .min()
                        .orElseThrow(),
                disks);
    }

    /** Destroys every disk at once, and starts the founders on what the continuous backup has. */
    void restoreFromStore(Restore.Choice choice) {
        story.tell("every disk is destroyed");
        fleet.inService().forEach(fleet.cluster()::kill);
        world.backupStore.setTrouble(BackupStore.Trouble.NONE);
        world.backupStore.withholdParts(() -> false);
        try {
            replace(Fork.Kind.RESTORE, fromStore(choice), fleet.inService(), false, () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        story.count("restores from the continuous backup", 1);
        failingAfterEarlyStart.ifPresent(failing -> {
            long endMicros = story.micros() + failing.get().toNanos() / 1000;
            Dice dice = new Dice(world.simulation.newRandom());
            world.backupStore.withholdParts(() -> story.micros() < endMicros && dice.chance(0.9));
            story.count("restores that opened early", 1);
            watchAbsentFiles();
        });
    }

    void restore(Copy copy) {
        restore(copy, () -> {});
    }

    /** Kills all nodes, runs the task after the downtime, and starts them on the copy as {@code larkspur restore} leaves it. */
    void restore(Copy copy, Runnable whileDown) {
        replace(Fork.Kind.RESTORE, copy, fleet.inService(), whileDown);
        story.count("restores that were announced", 1);
    }

    /** The same, but nobody runs {@code larkspur restore}. */
    void rollBack(Copy copy, Runnable whileDown) {
        replace(Fork.Kind.ROLLBACK, copy, fleet.inService(), whileDown);
        story.count("rollbacks that were not announced", 1);
    }

    /** The same, for a plant that lets the copy pass for the cluster. The judge then allows what it allows if no witness has heard the cluster. */
    void rollBackUnheard(Copy copy, Runnable whileDown) {
        rollBack(copy, whileDown);
        Fork fork = forks.removeLast();
        forks.add(new Fork(fork.kind(), fork.copyMicros(), fork.startMicros()));
    }

    /** The same as {@link #rollBack} for the nodes of one service, while the others run on. */
    void rollBackAlone(Copy copy, String service) {
        world.recoveries.stayAway();
        replace(Fork.Kind.ROLLBACK, copy, nodesOf(service, copy), () -> {});
        story.count("rollbacks of one service", 1);
    }

    /** The service's nodes that the copy has, and that have not left since. One that has joined and is left out would rightly stop. */
    List<Integer> nodesOf(String service, Copy copy) {
        List<Integer> founders = world.plan.nodesOf(service);
        return copy.disks.keySet().stream()
                .filter(node -> fleet.isInService(node)
                        && (founders.contains(node)
                                || fleet.profile(node).getServicesList().contains(service)))
                .toList();
    }

    /** Starts a second cluster on the copy, with the same providers and archive. It gets half of all requests until it is stopped. */
    Fleet startTwin(Copy copy, boolean announced) {
        story.tell("a twin of the cluster starts on the copy");
        story.count("twins of the cluster", 1);
        forks.add(new Fork(Fork.Kind.TWIN, copy.micros, story.micros()));
        fleet.closures().giveCause();
        Fleet twin = fleet.twinOn(copy.disks, announced);
        unannouncedTwins.put(twin, forks.size() - 1);
        if (announced) {
            announce(twin);
        }
        world.clients.shareWith(twin, 0.5);
        return twin;
    }

    /** An operator may let this twin take the providers over. */
    void announce(Fleet twin) {
        unannouncedTwins.remove(twin);
    }

    void stopTwin(Fleet twin) {
        story.tell("the twin is switched off");
        world.clients.shareWith(twin, 0);
        twin.inService().forEach(twin::retire);
        Optional.ofNullable(unannouncedTwins.remove(twin)).ifPresent(this::noteExposedShards);
    }

    private void noteExposedShards(int index) {
        Fork fork = forks.get(index);
        ShardMap shards = new ShardMap(world.plan.shards(), fleet.leaders().shards());
        List<ShardRange> exposed = IntStream.range(0, shards.count())
                .mapToObj(shards::rangeOf)
                .filter(range -> fleet.leases().expose(fork, range, story.micros()))
                .toList();
        story.count("shards of unannounced copies that the leases expose", exposed.size());
        story.count("shards of unannounced copies that they may not", shards.count() - exposed.size());
        forks.set(index, new Fork(fork.kind(), fork.copyMicros(), fork.startMicros(), exposed));
    }

    private void replace(Fork.Kind kind, Copy copy, Collection<Integer> nodes, Runnable whileDown) {
        replace(kind, copy, nodes, kind == Fork.Kind.RESTORE, whileDown);
    }

    private void replace(Fork.Kind kind, Copy copy, Collection<Integer> nodes, boolean marked, Runnable whileDown) {
        story.tell("nodes " + nodes + " are killed");
        nodes.forEach(fleet.cluster()::kill);
        world.simulation.runFor(downtime);
        whileDown.run();
        story.tell(kind == Fork.Kind.RESTORE ? "they are restored from the copy" : "they are rolled back to the copy");
        forks.add(new Fork(kind, copy.micros, story.micros()));
        // One service alone may leave intake, which answers the customers, on its own folders.
        if (kind == Fork.Kind.ROLLBACK && nodes.containsAll(fleet.inService())) {
            noteExposedShards(forks.size() - 1);
        }
        fleet.closures().noteRestore();
        fleet.leaders().forgetTerms(nodes);
        SortedMap<Integer, SimulatedDisk> disks = new TreeMap<>(copy.disks);
        disks.keySet().retainAll(nodes);
        disks.forEach((node, disk) -> fleet.putBack(node, disk, marked));
        disks.keySet().forEach(fleet::startIfDead);
    }
}
