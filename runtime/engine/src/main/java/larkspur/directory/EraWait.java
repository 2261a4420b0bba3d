package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import larkspur.engine.fence.MapLease;
import larkspur.platform.Loop;
import larkspur.replication.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads the directory after a cold start, and writes nothing until its map is known to be the latest. An era that began from an old map would
 * shut out every node that has a later one. Meanwhile the node takes such a map from any peer, and the era then goes on from there.
 *
 * <p>The map is the latest if the {@link MapLease} has run out and shows no later one. Otherwise it is once every node that holds a replica
 * has been heard, unless the lease shows that there are nodes which the map doesn't know. If it shows a later map that nobody has, the right disks may yet be
 * mounted. The era then also waits until this node's shards have passed their own checks, or have been recovered.
 */
final class EraWait implements Store.Leader {
    private static final Logger LOG = LoggerFactory.getLogger(EraWait.class);
    private static final Duration STEP = Duration.ofMillis(100);
    private static final int STEPS_BETWEEN_QUESTIONS = 5;
    private static final int STEPS_BETWEEN_WARNINGS = 150;

    /** A node with a later map has passed it on by then, unless this node refuses that map. */
    private static final Duration TO_PASS_A_MAP_ON = Duration.ofSeconds(3);

    private static final String REMEDY =
            " If these folders are the ones to keep, stop one of these nodes and mark its folder with `larkspur restore --data-dir`.";

    private record Heard(long firstNanos, long version) {}

    private final Loop loop;
    private final ClusterMap own;
    private final MapLease.Extent stored;
    private final MapLease.Reading lease;
    private final IntConsumer ask;
    private final BooleanSupplier needsNoProof;
    private final BooleanSupplier haveShardsPassed;
    private final Supplier<Store.Leader> begin;
    private final Map<Integer, Heard> heard = new HashMap<>();
    private Store.@Nullable Leader leader;
    private boolean deposed;
    private int steps;

    /**
     * @param own this node's map
     * @param stored that in the directory's rows, which may be earlier or later
     * @param needsNoProof whether an operator has chosen these folders, or a node that has run on stands behind the map
     */
    EraWait(
            LocalNode self,
            ClusterMap own,
            MapLease.Extent stored,
            MapLease lease,
            IntConsumer ask,
            BooleanSupplier needsNoProof,
            BooleanSupplier haveShardsPassed,
            Supplier<Store.Leader> begin) {
        this.loop = self.loop();
        this.own = own;
        this.stored = stored;
        this.lease = lease.read(Math.max(stored.eraBegan(), extentOf(own).eraBegan()));
        this.ask = ask;
        this.needsNoProof = needsNoProof;
        this.haveShardsPassed = haveShardsPassed;
        this.begin = begin;
        hear(self.node(), 0);
        loop.execute(this::step);
    }

    static MapLease.Extent extentOf(ClusterMap map) {
        return new MapLease.Extent(
                map.version(), map.seats().size(), map.history().era().getBegan());
    }

    void hear(int node, long version) {
        Heard before = heard.get(node);
        heard.put(node, new Heard(before == null ? loop.nanoTime() : before.firstNanos, version));
    }

    /** Why the directory does not work, in sentences, if that is more than the usual wait. */
    Optional<String> doubt() {
        return leader != null || deposed ? Optional.empty() : obstacle();
    }

    private Optional<String> obstacle() {
        return switch (lease.finding()) {
            case MapLease.Pending _ -> Optional.empty();
            case MapLease.Renewed _ ->
                Optional.of(
                        "Another copy of this cluster is running, so this one's directory does not start. Stop one of the two.");
            case MapLease.Silent _ -> unheard("No provider can say whether this cluster's map is the latest");
            case MapLease.RunOut(Optional<MapLease.Extent> furthest) -> furthest.flatMap(this::obstacleIn);
        };
    }

    private Optional<String> obstacleIn(MapLease.Extent furthest) {
        if (furthest.nodes() > Math.max(stored.nodes(), own.seats().size())) {
            return Optional.of(
                    "Nodes have joined this cluster since these folders were copied, so its directory does not start."
                            + " Start those nodes, or mount the right disks." + REMEDY);
        }
        return furthest.version() > Math.max(stored.version(), own.version())
                ? unheard("The providers know of a later map than these folders have")
                        .or(this::uncheckedShards)
                : Optional.empty();
    }

    private Optional<String> uncheckedShards() {
        return haveShardsPassed.getAsBoolean()
                ? Optional.empty()
                : Optional.of(
                        "The providers know of a later map than these folders have, so the directory starts only once this node's shards are open."
                                + " Mount the right disks. Only if nothing newer exists, run `larkspur recover`.");
    }

    private Optional<String> unheard(String cause) {
        return Optional.of(unheardNodes())
                .filter(nodes -> !nodes.isEmpty())
                .map(nodes -> cause + ", so its directory waits for nodes " + nodes
                        + ", which may have a later one. Start them." + REMEDY);
    }

    private List<Integer> unheardNodes() {
        return own.groupPlacements().stream()
                .flatMap(group -> group.getRecorded().getVotersList().stream())
                .distinct()
                .filter(node -> !own.hasRetired(node) && !hasGivenItsMap(node))
                .sorted()
                .toList();
    }

    private boolean hasGivenItsMap(int node) {
        Heard last = heard.get(node);
        return last != null
                && (last.version <= own.version() || loop.nanoTime() - last.firstNanos > TO_PASS_A_MAP_ON.toNanos());
    }

    private void step() {
        if (deposed) {
            return;
        }
        if (needsNoProof.getAsBoolean()
                || (!(lease.finding() instanceof MapLease.Pending) && obstacle().isEmpty())) {
            lease.stop();
            leader = begin.get();
            return;
        }
        if (steps % STEPS_BETWEEN_QUESTIONS == 0 && obstacle().isPresent()) {
            unheardNodes().forEach(ask::accept);
        }
        if (++steps % STEPS_BETWEEN_WARNINGS == 0) {
            obstacle().ifPresent(LOG::error);
        }
        loop.schedule(STEP, this::step);
    }

    @Override
    public void sealing() {
        if (leader != null) {
            leader.sealing();
        }
    }

    @Override
    public void deposed() {
        deposed = true;
        if (leader == null) {
            lease.stop();
        } else {
            leader.deposed();
        }
    }
}
