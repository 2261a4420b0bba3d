package larkspur.node;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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

    private record Found(int leader, long atNanos) {}

    private final NodeContext world;
    private final Stores stores;
    private final Elections elections;
    private final Placement placement;
    private final Reports reports;
    private final List<GroupId> groups;
    private @Nullable Found found;

    ShardProbe(NodeContext world, Stores stores, Elections elections, Placement placement, Reports reports) {
        this.elections = elections;
        this.world = world;
        this.stores = stores;
        this.placement = placement;
        this.reports = reports;
        this.groups = IntStream.range(0, placement.shards())
                .mapToObj(shard -> placement.groupOf(new StoreId(Intake.NAME, shard)))
                .toList();
        world.loop().execute(this::probe);
    }

    boolean reachesAny() {
        return knowsLeader()
                || groups.stream().anyMatch(elections::wasLedLately)
                || (found != null && world.loop().nanoTime() - found.atNanos < REMEMBERED.toNanos());
    }

    private boolean knowsLeader() {
        return groups.stream().anyMatch(group -> stores.leadership(group) != null);
    }

    /** Asks the leader that was last found, and the nodes of one shard at random. */
    private void probe() {
        world.loop().schedule(PERIOD, this::probe);
        elections.look();
        if (knowsLeader()) {
            return;
        }
        Set<Integer> asked =
                new LinkedHashSet<>(placement.nodesOf(groups.get(world.random().nextInt(groups.size()))));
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
                        && groups.contains(new GroupId(replica.getService(), replica.getShard())));
    }
}
