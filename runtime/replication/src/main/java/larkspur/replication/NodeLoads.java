package larkspur.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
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

    /** With such a delay, requests are better off on a peer that is all but full. */
    static final int GRAVE_MILLIS = 75;
    /** Well under the first, so that the lead does not go to and fro. */
    private static final int FIT_MILLIS = 20;

    private static final double MORE_STOLEN = 0.15;

    private static final Duration MEMORY = Duration.ofSeconds(3);

    /** Idle nodes send nothing, and so count as fit. */
    private static final Duration IDLE_AFTER = Duration.ofMinutes(1);

    private static final int REPORTS_A_SECOND = 4;

    /** A link that is this far behind is too full for a hand-over, which must get through it within half a second. */
    private static final int CLOGGED_MILLIS = 430;

    /** A full link delivers a burst in each round trip. A longer gap is silence. */
    private static final int LONGEST_GAP_PULSES = 2;

    /** What a group costs a follower, as a part of what it costs its leader. */
    static final double FOLLOWERS_PART = 0.2;

    /** A loop that is no busier than this is not slow because of its load. */
    static final double AT_EASE = 0.6;

    /** Many spells of stolen CPU are over sooner than a hand-over has paid for itself. */
    static final Duration LASTING = Duration.ofSeconds(5);

    private static final class Peer {
        final Samples busyPercents = lastingSamples();
        final Samples roundTrips = new Samples(REPORTS_A_SECOND);
        LoadReport report = LoadReport.getDefaultInstance();
        long heardAt;
        boolean readLate;
        long lastRoundTripNanos;
        /** For how long other messages have kept coming since its last report. */
        int activePulses;

        long lastActivePulse;

        /** The shortest of a second's round trips counts, since each includes a wait for both loops. */
        int linkMillis() {
            long millis = NANOSECONDS.toMillis(roundTrips.reachedBy(1)) - report.getDelayMillis();
            return Math.clamp(millis, isClogged() ? CLOGGED_MILLIS : 0, (int) MEMORY.toMillis());
        }

        /** A report that is overdue while other messages keep coming is queued behind those. A node that stands still sends neither. */
        boolean isClogged() {
            long overdueMillis = Math.max(0, 1000L * activePulses / RaftClock.PER_SECOND - 1000 / REPORTS_A_SECOND);
            return report.getWork() > 0
                    && NANOSECONDS.toMillis(lastRoundTripNanos) + overdueMillis - report.getDelayMillis()
                            >= CLOGGED_MILLIS;
        }
    }

    private final Loop loop;
    private final LoadMonitor monitor;
    private final Network network;
    private double ownWork;
    private final Map<Integer, Peer> peers = new HashMap<>();
    private final Samples delays = lastingSamples();
    private final Samples busyPercents = lastingSamples();
    private final long startedAt;
    private long idleFrom;
    private LoadReport own = LoadReport.getDefaultInstance();

    NodeLoads(Machine machine) {
        this.loop = machine.loop();
        this.monitor = loop.load();
        this.network = machine.network();
        this.startedAt = loop.nanoTime();
        this.idleFrom = startedAt;
        network.listen(Network.Topic.LOAD, (from, bytes) -> hear(from, LoadReport.parseFrom(bytes)));
    }

    /** For how long the node would hold up each request if it led. */
    static int delayMillis(LoadReport node) {
        return node.getDelayMillis() + node.getLinkMillis();
    }

    /** Takes this node's readings, and sends them to these peers. */
    void report(Collection<Replica> replicas, boolean resting, Collection<Integer> nodes) {
        LoadReport.Builder next = measureWork(replicas);
        double work = next.getWork();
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
        own = next.setDelayMillis(delayMillis)
                .setLinkMillis(linkMillis)
                .setWorstMillis((int) delays.reachedBy(0))
                .setBestMillis((int) delays.reachedBy(1))
                .setSlowAccepts(monitor.hasSlowAccepts())
                .setStrained(monitor.isStrained())
                .setStolenShare((float) monitor.stolenShare())
                .setResting(resting)
                .setBusyShare(monitor.isSaturated() ? 1 : (float) monitor.busyShare())
                .setSentNanos(now)
                .build();
        busyPercents.add(Math.round(100 * own.getBusyShare()));
        ownWork = work;
        idleFrom = work > 0 ? now + IDLE_AFTER.toNanos() : idleFrom;
        if (now - idleFrom >= 0) {
            return;
        }
        for (int node : nodes) {
            LoadReport.Builder report = own.toBuilder();
            Peer peer = peers.get(node);
            if (peer != null && !peer.readLate) {
                report.setEchoNanos(peer.report.getSentNanos() + now - peer.heardAt);
            }
            network.send(node, Network.Topic.LOAD, report.build());
            network.hurry(node);
        }
    }

    private LoadReport.Builder measureWork(Collection<Replica> replicas) {
        LoadReport.Builder report = LoadReport.newBuilder();
        double logged = 0;
        double serving = 0;
        for (Replica replica : replicas) {
            GroupWork work = replica.work();
            work.update();
            logged += replica.rate().bytesPerSecond() * (replica.leads() ? 1 : FOLLOWERS_PART);
            report.setRefusing(report.getRefusing() || work.isRefusing());
            if (!replica.leads()) {
                hearLeaderOf(replica);
            } else if (work.serving() > 0) {
                serving += work.serving();
                report.addGroupsBuilder().setName(replica.name()).setServing(work.servingForHeir());
            }
        }
        return report.setWork((float) logged).setServing((float) serving);
    }

    private void hearLeaderOf(Replica replica) {
        Optional.ofNullable(replica.leadership()).flatMap(leader -> of(leader.node())).stream()
                .flatMap(report -> report.getGroupsList().stream())
                .filter(group -> group.getName().equals(replica.name()))
                .forEach(group -> replica.work().hear(group.getServing()));
    }

    LoadReport own() {
        return own;
    }

    /** How busy this node has been for nine tenths of {@link #LASTING}, at least. */
    double lastingBusyShare() {
        return lasting(busyPercents);
    }

    /** The same for a peer, or zero. */
    double lastingBusyShareOf(int node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : lasting(peer.busyPercents);
    }

    private static double lasting(Samples percents) {
        return percents.reachedBy(0.9) / 100.0;
    }

    /** How busy a peer that has been heard has been for three quarters of that time, at most. It is never less than its last report's. */
    double usualBusyShareOf(int node) {
        Peer peer = peers.get(node);
        return peer == null ? 1 : Math.max(peer.report.getBusyShare(), peer.busyPercents.reachedBy(0.25) / 100.0);
    }

    /** The share of a loop that leading the group adds. The cheaper node sets the price, since an idle or a starved one overstates it. */
    double costOf(Replica replica, LoadReport peer) {
        return Math.min(costAt(own, replica), costAt(peer, replica));
    }

    /** The same for a peer that is to take the group. One that is busy already has shown its own price. */
    double costToHeir(Replica replica, LoadReport heir) {
        return heir.getBusyShare() > AT_EASE ? costAt(heir, replica) : costOf(replica, heir);
    }

    static double costAt(LoadReport node, Replica replica) {
        return replica.work().addedForHeir() * priceAt(node);
    }

    static double priceAt(LoadReport node) {
        return node.getBusyShare() / Math.max(1.0, workOf(node));
    }

    /** Whether the same work takes the node twice as long. A busy node's price rises by less than that when it gets a queue. */
    static boolean isFarDearer(LoadReport node, LoadReport peer) {
        return priceAt(node) >= 2 * priceAt(peer);
    }

    /** In the measure of {@link GroupWork}. */
    static double workOf(LoadReport node) {
        return node.getWork() + node.getServing();
    }

    /** A node that loses much more of its CPU to its host than a peer does is fast only while it leads nothing. */
    static boolean losesMoreCpu(LoadReport node, LoadReport peer) {
        return node.getStolenShare() > peer.getStolenShare() + MORE_STOLEN;
    }

    private static Samples lastingSamples() {
        return new Samples((int) LASTING.toSeconds() * REPORTS_A_SECOND);
    }

    /** See {@link LoadReport#getWork}. */
    double ownWork() {
        return ownWork;
    }

    /** Whether this node is at most a little slow, and only because work queues for its CPU. */
    boolean isOnlyShortOfCpu() {
        return delayMillis(own) < GRAVE_MILLIS && stallMillis() + own.getLinkMillis() <= FIT_MILLIS;
    }

    /** Whether most of this node's delay is work that queues for its CPU. */
    boolean isMostlyQueueing() {
        return 2 * (stallMillis() + own.getLinkMillis()) < delayMillis(own);
    }

    /** Whether this node turns requests away, and most of its delay is its loop's and not its disk's or its links'. */
    boolean shedsForItsLoop() {
        return own.getRefusing() && 2 * (monitor.usualSync().toMillis() + own.getLinkMillis()) < delayMillis(own);
    }

    /** See {@link LoadMonitor#usualStall}. */
    long stallMillis() {
        return monitor.usualStall().toMillis();
    }

    /** Empty if the node has been silent lately. */
    Optional<LoadReport> of(int node) {
        return Optional.ofNullable(peers.get(node)).filter(this::isHeard).map(peer -> peer.report);
    }

    /** Whether a node should give way to a peer. If all have lately been slow, none does. */
    static boolean isFarSlower(LoadReport node, LoadReport peer) {
        return delayMillis(node) > Math.max(SLOW_MILLIS, 2 * peer.getWorstMillis());
    }

    /** Whether that node should not be given a group that this one leads. */
    boolean isSlower(int node) {
        Peer peer = peers.get(node);
        return peer != null
                && (peer.isClogged()
                        || peer.report.getWorstMillis() > Math.max(FIT_MILLIS, 1.5 * own.getWorstMillis()));
    }

    /** Whether that node's messages come ever later. */
    boolean isClogged(int node) {
        Peer peer = peers.get(node);
        return peer != null && peer.isClogged();
    }

    /** Whether a leader is far away, while this node and another of the voters could go on well without it. */
    boolean isBetterLeft(int leader, List<Integer> voters) {
        Peer peer = peers.get(leader);
        return peer != null
                && peer.linkMillis() >= GRAVE_MILLIS
                && delayMillis(own) < GRAVE_MILLIS
                && voters.stream().anyMatch(this::isNear);
    }

    private boolean isNear(int node) {
        Peer peer = peers.get(node);
        return peer != null && isHeard(peer) && peer.linkMillis() + peer.report.getDelayMillis() < GRAVE_MILLIS;
    }

    /** Whether all of this node's peers are far away, though they are near each other. */
    boolean isRemote() {
        List<Peer> heard = peers.values().stream().filter(this::isHeard).toList();
        return heard.size() > 1
                && heard.stream()
                        .allMatch(
                                peer -> peer.linkMillis() >= GRAVE_MILLIS && peer.report.getLinkMillis() < FIT_MILLIS);
    }

    /** A message other than a report has come in this pulse. */
    void noteMessage(int node, long pulse) {
        Peer peer = peers.get(node);
        if (peer != null) {
            peer.activePulses += (int) Math.min(pulse - peer.lastActivePulse, LONGEST_GAP_PULSES);
            peer.lastActivePulse = pulse;
        }
    }

    private boolean isHeard(Peer peer) {
        return loop.nanoTime() - peer.heardAt <= MEMORY.toNanos();
    }

    private void hear(int node, LoadReport report) {
        Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
        peer.report = report;
        peer.busyPercents.add(Math.round(100 * report.getBusyShare()));
        peer.heardAt = loop.nanoTime();
        peer.activePulses = 0;
        // A report that has waited out a pause of this node times the pause, both here and as an echo.
        peer.readLate = !monitor.recentPause().isZero();
        long roundTripNanos = peer.heardAt - report.getEchoNanos();
        // The echo of an earlier process's report is on another clock.
        if (report.hasEchoNanos() && !peer.readLate && roundTripNanos <= peer.heardAt - startedAt) {
            peer.lastRoundTripNanos = roundTripNanos;
            peer.roundTrips.add(peer.lastRoundTripNanos);
        }
    }
}
