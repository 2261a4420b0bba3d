package larkspur.directory;

import java.time.Duration;
import java.util.List;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Stamp;
import larkspur.replication.Stores;

/**
 * Finds out when a starting node has a map as late as its peers', and so their settings. That needs no directory. A replica passes its
 * start gate only once the node {@linkplain Vetting#admitsToGates has the map} of every peer in that group, and a node that has caught up
 * vouches for any other that has its map. So wherever a shard works, the nodes that can reach it catch up.
 */
final class MapCatchUp {
    private static final Duration STEP = Duration.ofMillis(250);
    private static final int ASKED_AT_ONCE = 4;

    /** It goes round this many others. Each costs a link, and a fleet that starts together would otherwise connect every pair. */
    private static final int CIRCLE = 8;

    /** The circle moves on by one node in this many steps, in case none of it can help. */
    private static final int STEPS_PER_SHIFT = 20;

    private final LocalNode self;
    private final ClusterMap clusterMap;
    private final HeartbeatSender heartbeatSender;
    private final Stores stores;
    private final Runnable onDone;
    private boolean done;
    private int turn;
    private int steps;

    MapCatchUp(LocalNode self, ClusterMap clusterMap, HeartbeatSender heartbeatSender, Stores stores, Runnable onDone) {
        this.self = self;
        this.clusterMap = clusterMap;
        this.heartbeatSender = heartbeatSender;
        this.stores = stores;
        this.onDone = onDone;
    }

    void start() {
        self.loop().execute(this::step);
    }

    boolean isDone() {
        return done;
    }

    /** Takes another node's stamp, after any news that came with it. */
    void hear(Stamp other) {
        if (!done
                && other.getCaughtUp()
                && clusterMap.hasCluster()
                && clusterMap.history().relationOf(other) == History.Relation.REACHED) {
            finish();
        }
    }

    /** Call it when this node leads a shard, or has the whole map of a directory that it leads. */
    void finish() {
        if (!done) {
            done = true;
            onDone.run();
        }
    }

    private void step() {
        // The directory's rows may be later than the maps of all its nodes, until its leader has read them.
        if (stores.status().stream()
                .anyMatch(replica -> replica.ready() && !replica.id().equals(Directory.GROUP))) {
            finish();
        }
        if (!done) {
            askOthers();
            self.loop().schedule(STEP, this::step);
        }
    }

    /** A node without a cluster is left to {@link Inquiry}. */
    private void askOthers() {
        List<Integer> others = clusterMap.seats().stream()
                .map(NodeRecord::getNode)
                .filter(node -> clusterMap.hasCluster() && node != self.node() && !clusterMap.hasRetired(node))
                .toList();
        int first = self.node() + steps++ / STEPS_PER_SHIFT;
        for (int count = 0; count < Math.min(ASKED_AT_ONCE, others.size()); count++) {
            turn %= Math.min(CIRCLE, others.size());
            heartbeatSender.ask(others.get((first + turn++) % others.size()));
        }
    }
}
