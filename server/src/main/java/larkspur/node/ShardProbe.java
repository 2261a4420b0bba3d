package larkspur.node;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import larkspur.api.v1.NodeReport;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.intake.Intake;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import org.jspecify.annotations.Nullable;

/** Finds out whether any shard is served through this node. If no replica of intake here has a leader, it looks for one elsewhere. */
final class ShardProbe {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration REMEMBERED = Duration.ofSeconds(5);

    /** Each node that is asked costs a link, so it goes round only this many shards, which lie far apart. */
    private static final int CIRCLE = 4;

    /** After this many probes it takes their neighbours instead. */
    private static final int PROBES_PER_SHIFT = 20;

    private record Found(int leader, long atNanos) {}

    private final NodeContext world;
    private final Stores stores;
    private final Elections elections;
    private final Placement placement;
    private final Reports reports;
    private final String groupName;
    private int probes;
    private @Nullable Found found;

    ShardProbe(NodeContext world, Stores stores, Elections elections, Placement placement, Reports reports) {
        this.elections = elections;
        this.world = world;
        this.stores = stores;
        this.placement = placement;
        this.reports = reports;
        this.groupName = placement.groupOf(new StoreId(Intake.NAME, 0)).name();
        world.loop().execute(this::probe);
    }

    boolean reachesAny() {
        return knowsLeader()
                || elections.wasAnyLedLately(groupName)
                || leaderElsewhere().isPresent();
    }

    /** The leader that it has lately found. */
    Optional<Integer> leaderElsewhere() {
        return Optional.ofNullable(found)
                .filter(last -> world.loop().nanoTime() - last.atNanos < REMEMBERED.toNanos())
                .map(Found::leader);
    }

    /** See {@link Stores#isRemote}. */
    boolean isRemote() {
        return stores.isRemote();
    }

    private boolean knowsLeader() {
        return stores.status().stream()
                .anyMatch(replica -> replica.id().name().equals(groupName) && replica.leadership() != null);
    }

    /** Asks the leader that was last found, and the nodes of one shard. */
    private void probe() {
        world.loop().schedule(PERIOD, this::probe);
        elections.look();
        if (knowsLeader()) {
            return;
        }
        int shards = placement.shards();
        int shard = (world.node() + probes / PROBES_PER_SHIFT + probes % CIRCLE * shards / CIRCLE) % shards;
        probes++;
        Set<Integer> asked = new LinkedHashSet<>(placement.nodesOf(new GroupId(groupName, shard)));
        if (found != null) {
            asked.add(found.leader);
        }
        asked.remove(world.node());
        asked.forEach(node -> reports.ask(node, report -> {
            if (report.filter(given -> leads(node, given)).isPresent()) {
                found = new Found(node, world.loop().nanoTime());
            }
        }));
    }

    private boolean leads(int node, NodeReport report) {
        return report.getReplicasList().stream()
                .anyMatch(replica -> replica.hasLeader()
                        && replica.getLeader() == node
                        && replica.getService().equals(groupName));
    }
}
