package larkspur.directory;

import java.time.Duration;
import larkspur.directory.v1.Stamp;
import larkspur.platform.Loop;

/**
 * Keeps a starting node's replicas out until it is confirmed, or for some heartbeats. The node may be on a backup from before the
 * cluster moved to nodes that still run. It knows none of those, so it leaves them the time to call, and serves nothing beside them.
 */
final class ColdStartWait {
    /** Time is counted in steps, so that a pause of this node does not use it up. */
    private static final int STEPS_PER_HEARTBEAT = 4;
    /** A directory's leader calls at every heartbeat. */
    private static final int STEPS = 3 * STEPS_PER_HEARTBEAT;

    private final Loop loop;
    private final ClusterMap clusterMap;
    private final Runnable onEnd;
    private int stepsLeft;
    private boolean prolonged;

    ColdStartWait(Loop loop, ClusterMap clusterMap, Runnable onEnd) {
        this.loop = loop;
        this.clusterMap = clusterMap;
        this.onEnd = onEnd;
        // A cluster that is being founded has had no other nodes, and one of a single node can't have any.
        this.stepsLeft =
                clusterMap.version() > 0 && clusterMap.founding().founders().size() > 1 ? STEPS : 0;
    }

    void start() {
        if (isOn()) {
            loop.schedule(step(), this::count);
        }
    }

    boolean isOn() {
        return stepsLeft > 0;
    }

    void end() {
        if (isOn()) {
            stepsLeft = 0;
            onEnd.run();
        }
    }

    /**
     * A node that has left and doesn't know it may have been restored, and be waiting too. Both waits would end together, so this one
     * lasts until that node's directory has had the time to work and to be heard.
     */
    void hear(int node, Stamp stamp) {
        if (isOn()
                && !prolonged
                && clusterMap.hasLeft(node)
                && (stamp.getVersion() < clusterMap.seats().get(node).getVersion()
                        || clusterMap.history().relationOf(stamp) == History.Relation.APART)) {
            prolonged = true;
            stepsLeft = 3 * STEPS;
        }
    }

    private void count() {
        if (stepsLeft == 1) {
            end();
        } else if (isOn()) {
            stepsLeft--;
            loop.schedule(step(), this::count);
        }
    }

    private Duration step() {
        return HeartbeatSender.heartbeatPeriod(clusterMap).dividedBy(STEPS_PER_HEARTBEAT);
    }
}
