package larkspur.directory;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.directory.v1.Briefing;
import larkspur.directory.v1.DirectoryMessage;
import larkspur.directory.v1.Heartbeat;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Stamp;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one node in touch with the directory's leader, by one heartbeat at a time. While it finds no leader it tries other
 * nodes, and whichever of two has the later map gives it to the other. So maps spread even while the directory is down.
 */
final class HeartbeatSender {
    static final int FORMAT = 1;
    private static final Duration STEP = Duration.ofMillis(250);
    private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);
    /** So the leader hears 200 heartbeats a second at most, however large the fleet. */
    private static final Duration PERIOD_PER_NODE = Duration.ofMillis(5);

    private static final int RETIRED_ASKED_AT_ONCE = 16;

    private final Loop loop;
    private final Network network;
    private final RandomGenerator random;
    private final ClusterMap clusterMap;
    private final Supplier<Stamp> stamps;
    private final Set<Integer> askedInThisStep = new HashSet<>();
    private final Supplier<Heartbeat> heartbeats;
    private Heartbeat lastSent = Heartbeat.getDefaultInstance();
    private @Nullable Integer leader;
    private boolean answered;
    private long dueNanos;
    private int retiredTurn;

    HeartbeatSender(
            Loop loop,
            Network network,
            RandomGenerator random,
            ClusterMap clusterMap,
            Supplier<Stamp> stamps,
            Supplier<Heartbeat> heartbeats) {
        this.stamps = stamps;
        this.loop = loop;
        this.network = network;
        this.random = random;
        this.clusterMap = clusterMap;
        this.heartbeats = heartbeats;
    }

    static Duration heartbeatPeriod(ClusterMap clusterMap) {
        Duration period = PERIOD_PER_NODE.multipliedBy(
                Feature.HEARTBEAT_BY_STAYING_NODES.isOnAt(ClusterVersion.in(clusterMap.settings()))
                        ? clusterMap.stayingNodes()
                        : clusterMap.seats().size());
        return period.compareTo(SHORTEST_PERIOD) > 0 ? period : SHORTEST_PERIOD;
    }

    void start() {
        dueNanos = loop.nanoTime() + random.nextLong(heartbeatPeriod(clusterMap).toNanos());
        loop.schedule(STEP, this::step);
    }

    /** The directory's leader, or somebody who may know of it. */
    int contact() {
        if (leader != null) {
            return leader;
        }
        List<Integer> nodes = random.nextInt(4) > 0
                ? GroupPlacements.nodesOf(clusterMap.groupPlacement(Directory.GROUP))
                : clusterMap.seats().stream()
                        .filter(seat -> seat.getState() != NodeRecord.State.GONE)
                        .map(NodeRecord::getNode)
                        .toList();
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** Call it after taking the news. A sender that is still ahead has sent less than this node lacks. */
    void briefed(int from, long version, Briefing briefing) {
        Integer before = leader;
        if (briefing.hasLeader() || Integer.valueOf(from).equals(leader)) {
            leader = briefing.hasLeader() ? briefing.getLeader() : null;
        }
        boolean fromLeader = briefing.hasLeader() && briefing.getLeader() == from;
        answered |= fromLeader;
        if (version > clusterMap.version() || (fromLeader && before == null)) {
            beat(from);
        } else if (!fromLeader && leader != null && before == null) {
            beat(leader);
        }
    }

    void beat(int node) {
        lastSent = heartbeats.get();
        send(node, DirectoryMessage.newBuilder().setHeartbeat(lastSent));
    }

    /** Tells the leader of what this node's groups have done since the last heartbeat, if anything. */
    void reportChanges() {
        if (leader != null
                && !lastSent.getReportsList().containsAll(heartbeats.get().getReportsList())) {
            beat(leader);
        }
    }

    /** A heartbeat out of turn, to which the node answers with its map. */
    void ask(int node) {
        if (askedInThisStep.add(node)) {
            beat(node);
        }
    }

    void send(int node, DirectoryMessage.Builder message) {
        network.send(
                node,
                Network.Topic.DIRECTORY,
                message.setFormat(FORMAT).setStamp(stamps.get()).build());
    }

    /** Nodes that have left may have been restored, and be the cluster that is now in use. */
    private void askRetired() {
        List<NodeRecord> retired = clusterMap.seats().stream()
                .filter(seat -> clusterMap.hasRetired(seat.getNode()) && clusterMap.keepsItsAddress(seat))
                .toList();
        for (int count = 0; count < Math.min(RETIRED_ASKED_AT_ONCE, retired.size()); count++) {
            retiredTurn = (retiredTurn + 1) % retired.size();
            ask(retired.get(retiredTurn).getNode());
        }
    }

    private void step() {
        askedInThisStep.clear();
        if (loop.nanoTime() - dueNanos >= 0) {
            dueNanos = loop.nanoTime()
                    + heartbeatPeriod(clusterMap).minus(STEP.dividedBy(2)).toNanos();
            if (!answered) {
                leader = null;
            }
            if (leader == null) {
                // The founders' addresses come from the options. So nodes that have moved meet there, and those that
                // were left out of a restore learn of it there.
                clusterMap.seats().stream()
                        .limit(clusterMap.founding().founders().size())
                        .filter(seat -> seat.getState() != NodeRecord.State.GONE)
                        .limit(Founding.COPIES)
                        .forEach(seat -> ask(seat.getNode()));
                askRetired();
            }
            answered = false;
            beat(contact());
        } else {
            reportChanges();
        }
        loop.schedule(STEP, this::step);
    }
}
