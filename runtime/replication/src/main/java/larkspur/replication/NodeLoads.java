package larkspur.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Samples;
import larkspur.replication.v1.LoadReport;

/**
 * How this node and its peers are doing. They exchange the readings of their {@link LoadMonitor}s, and time those messages. A commit
 * needs one peer, so a node's link counts as slow only if even its nearest peer is far.
 */
final class NodeLoads {
    /** With a tick and a commit on top, a longer delay breaks the limit of 50 ms. */
    static final int SLOW_MILLIS = 30;

    /** Well under that, so that the lead does not go to and fro. */
    private static final int FIT_MILLIS = 20;

    private static final Duration MEMORY = Duration.ofSeconds(3);

    /** Idle nodes send nothing, and so count as fit. */
    private static final Duration IDLE_AFTER = Duration.ofMinutes(1);

    private static final int REPORTS_A_SECOND = 4;

    private record Peer(LoadReport report, long heardAt, Samples roundTrips) {
        /** The shortest of a second's round trips counts, since each includes a wait for both loops. */
        int linkMillis() {
            long millis = NANOSECONDS.toMillis(roundTrips.reachedBy(1)) - report.getDelayMillis();
            return Math.clamp(millis, 0, (int) MEMORY.toMillis());
        }
    }

    private final Loop loop;
    private final LoadMonitor monitor;
    private final Network network;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private final Samples delays = new Samples(5 * REPORTS_A_SECOND);
    private long idleFrom;
    private LoadReport own = LoadReport.getDefaultInstance();

    NodeLoads(Machine machine) {
        this.loop = machine.loop();
        this.monitor = loop.load();
        this.network = machine.network();
        this.idleFrom = loop.nanoTime();
        network.listen(Network.Topic.LOAD, (from, bytes) -> hear(from, LoadReport.parseFrom(bytes)));
    }

    /** For how long the node would hold up each request if it led. */
    static int delayMillis(LoadReport node) {
        return node.getDelayMillis() + node.getLinkMillis();
    }

    /** Takes this node's readings, and sends them to these peers. */
    void report(double work, boolean resting, Collection<Integer> nodes) {
        long now = loop.nanoTime();
        peers.values().removeIf(peer -> now - peer.heardAt > IDLE_AFTER.toNanos());
        int delayMillis = (int) monitor.usualDelay().toMillis();
        // Silence from all sides does not show that the links have mended.
        int linkMillis = peers.values().stream()
                .filter(this::isHeard)
                .mapToInt(Peer::linkMillis)
                .min()
                .orElse(peers.isEmpty() ? 0 : own.getLinkMillis());
        delays.add((long) delayMillis + linkMillis);
        own = LoadReport.newBuilder()
                .setDelayMillis(delayMillis)
                .setLinkMillis(linkMillis)
                .setWorstMillis((int) delays.reachedBy(0))
                .setBestMillis((int) delays.reachedBy(1))
                .setStolenShare((float) monitor.stolenShare())
                .setResting(resting)
                .setBusyShare(monitor.isSaturated() ? 1 : (float) monitor.busyShare())
                .setWork((float) work)
                .setSentNanos(now)
                .build();
        idleFrom = work > 0 ? now + IDLE_AFTER.toNanos() : idleFrom;
        if (now - idleFrom >= 0) {
            return;
        }
        for (int node : nodes) {
            LoadReport.Builder report = own.toBuilder();
            Peer peer = peers.get(node);
            if (peer != null) {
                report.setEchoNanos(peer.report.getSentNanos() + now - peer.heardAt);
            }
            network.send(node, Network.Topic.LOAD, report.build());
            network.hurry(node);
        }
    }

    LoadReport own() {
        return own;
    }

    /** Empty if the node has been silent lately. */
    Optional<LoadReport> of(int node) {
        return Optional.ofNullable(peers.get(node)).filter(this::isHeard).map(Peer::report);
    }

    /** Whether a node should give way to a peer. If all have lately been slow, none does. */
    static boolean isFarSlower(LoadReport node, LoadReport peer) {
        return delayMillis(node) > Math.max(SLOW_MILLIS, 2 * peer.getWorstMillis());
    }

    /** Whether that node should not be given a group that this one leads. */
    boolean isSlower(int node) {
        Peer peer = peers.get(node);
        return peer != null && peer.report.getWorstMillis() > Math.max(FIT_MILLIS, 1.5 * own.getWorstMillis());
    }

    private boolean isHeard(Peer peer) {
        return loop.nanoTime() - peer.heardAt <= MEMORY.toNanos();
    }

    private void hear(int node, LoadReport report) {
        Peer known = peers.get(node);
        Samples roundTrips = known == null ? new Samples(REPORTS_A_SECOND) : known.roundTrips;
        if (report.hasEchoNanos()) {
            roundTrips.add(loop.nanoTime() - report.getEchoNanos());
        }
        peers.put(node, new Peer(report, loop.nanoTime(), roundTrips));
    }
}
