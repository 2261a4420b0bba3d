package larkspur.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.storage.SharedLog;
import larkspur.storage.Worker;

/** What the replicas on one node share. */
final class Host {
    /** On a network disk a read takes a millisecond, and a sale with nothing cached needs over a thousand a second. */
    private static final int READERS = 4;

    final Machine machine;
    final Limits limits;
    final SharedLog log;
    final RaftClock pulse = new RaftClock();
    final NodeLoads loads;
    final LeaderBalancer balancer;
    final LeadershipPacer leadershipPacer;
    final LeaderPenalty penalty = new LeaderPenalty();
    final DiskPressure pressure;
    final GroupCommit commit;
    final Contacts contacts;
    final CopyPace copyPace;
    final SpareKeeper spares = new SpareKeeper(this);
    /** Writes, exports and closes databases. Being one thread, it keeps those apart. */
    final Worker rowsWorker;
    /** Reads and writes snapshots' files. */
    final Worker snapshotWorker;

    /** Reads a snapshot through before it is sent. That takes as long as the store is large, so no chunk may wait behind it. */
    final Worker verifyWorker;

    /** The nodes whose disks an operator has declared gone. */
    final Set<Integer> gone = new HashSet<>();

    /** Runs before a peer's snapshot replaces a replica's rows. */
    Runnable beforeInstall = () -> {};

    /** Those that the {@link Purger} has not closed. */
    final List<StoreExport> exports = new ArrayList<>();

    /** See {@link Stores#serveOnlyIf}. */
    final Map<GroupId, BooleanSupplier> mayServe = new HashMap<>();

    boolean gatesHeld;

    /** See {@link Stores#noteRestored}. */
    boolean restored;

    /** Every replica has {@linkplain Stores.Start#PASSED passed} since the node started, so its folder is the one to go on with. */
    boolean hasPassed;

    /** See {@link Stores#rebuildIfContradicted}. */
    Predicate<GroupId> expendable = _ -> false;

    private final List<Worker> readers;
    private int lastReader;
    private int replicas;
    private boolean leaving;

    Host(Machine machine, Limits limits, SharedLog log) {
        this.machine = machine;
        this.loads = new NodeLoads(machine);
        this.balancer = new LeaderBalancer(machine, loads);
        this.leadershipPacer = new LeadershipPacer(pulse, machine.loop().load(), balancer);
        this.limits = limits;
        this.copyPace = new CopyPace(machine.loop().load(), loads::ownWork, limits.snapshotBytesPerSecond());
        this.log = log;
        this.pressure = new DiskPressure(machine, limits, pulse, log);
        this.commit = new GroupCommit(machine, log, pulse);
        this.contacts = new Contacts(pulse, commit);
        this.rowsWorker = worker(machine, "checkpoints");
        this.snapshotWorker = worker(machine, "snapshots");
        this.verifyWorker = worker(machine, "verifies");
        this.readers =
                Stream.generate(() -> worker(machine, "reads")).limit(READERS).toList();
    }

    /** Fetches rows that are not in the page cache. */
    Worker nextReader() {
        lastReader = (lastReader + 1) % READERS;
        return readers.get(lastReader);
    }

    static Worker worker(Machine machine, String name) {
        return new Worker(machine.loop(), machine.threads().apply(name));
    }

    void countReplicas(int count) {
        replicas = count;
    }

    /** One store's share of the heap for recent rows. A cap keeps each checkpoint short on a node with few stores. */
    long recentRowsBytes() {
        return limits.recentRowsBytes() / Math.max(8, replicas);
    }

    /** The node is about to stop, and so takes no more leaderships. */
    boolean isLeaving() {
        return leaving;
    }

    void leave() {
        leaving = true;
    }
}
