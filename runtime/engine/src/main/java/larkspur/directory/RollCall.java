package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import larkspur.directory.v1.NodeRecord;

/**
 * Which nodes the directory's leader hears, and which have been silent for so long that their replicas are to be rebuilt. Time is counted
 * in that leader's reviews, so that a pause of its own is not held against the others.
 *
 * <p>Zones come back with their disks, and rebuilding one would copy a third of all data while the cluster can least afford it. So the
 * silence of a node counts far more slowly while its zone is down. A node that lags behind its returning zone still has most of its time.
 */
final class RollCall {
    static final int REVIEWS_PER_HEARTBEAT = 4;

    /** With the default of a minute for a node, a zone is awaited for an hour. */
    static final int ZONE_PATIENCE = 60;

    private static final int ABSENT_REVIEWS = 3 * REVIEWS_PER_HEARTBEAT;

    private final ClusterMap clusterMap;
    private final Supplier<Duration> repairAfter;
    private final Map<Integer, Long> heardAtReview = new HashMap<>();
    /** As it counts toward a repair, with what earlier leaders have counted. */
    private final Map<Integer, Duration> silences = new HashMap<>();

    private Set<Integer> inherited = Set.of();
    private long review;

    RollCall(ClusterMap clusterMap, Supplier<Duration> repairAfter) {
        this.clusterMap = clusterMap;
        this.repairAfter = repairAfter;
    }

    /** See {@link Silences}. */
    void inherit(Map<Integer, Long> silentMillis) {
        inherited = Set.copyOf(silentMillis.keySet());
        silentMillis.forEach((node, millis) -> silences.put(node, Duration.ofMillis(millis)));
    }

    /** For how long each absent member counts as silent. */
    Map<Integer, Long> silentMillis() {
        return clusterMap.seats().stream()
                .map(NodeRecord::getNode)
                .filter(node -> isMissed(node) && clusterMap.stateOf(node) != NodeRecord.State.GONE)
                .collect(Collectors.toMap(node -> node, node -> silenceOf(node).toMillis()));
    }

    void hear(int node) {
        heardAtReview.put(node, review);
        silences.remove(node);
    }

    /** A node that has joined or resumed has until the usual time to make itself heard. */
    void expect(int node) {
        if (!isPresent(node)) {
            heardAtReview.put(node, review - ABSENT_REVIEWS);
            silences.put(node, period().multipliedBy(ABSENT_REVIEWS));
        }
    }

    /** Call it once a {@link #period}. */
    void review() {
        review++;
        Set<String> down = zonesThatAreDown();
        for (NodeRecord seat : clusterMap.seats()) {
            boolean awaited = seat.getState() == NodeRecord.State.ACTIVE
                    && down.contains(seat.getProfile().getZone());
            silences.merge(seat.getNode(), period().dividedBy(awaited ? ZONE_PATIENCE : 1), Duration::plus);
        }
    }

    /** Those with most of their nodes missing, on more than one machine. One machine is more likely broken than cut off. */
    private Set<String> zonesThatAreDown() {
        Set<String> down = new HashSet<>();
        clusterMap.seats().stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE
                        && !seat.getProfile().getZone().isEmpty())
                .collect(Collectors.groupingBy(seat -> seat.getProfile().getZone()))
                .forEach((zone, seats) -> {
                    List<Integer> missed = seats.stream()
                            .map(NodeRecord::getNode)
                            .filter(this::isMissed)
                            .toList();
                    if (2 * missed.size() > seats.size()
                            && Location.countMachines(missed.stream().map(clusterMap::locationOf)) > 1) {
                        down.add(zone);
                    }
                });
        return down;
    }

    long reviews() {
        return review;
    }

    Duration period() {
        return HeartbeatSender.heartbeatPeriod(clusterMap).dividedBy(REVIEWS_PER_HEARTBEAT);
    }

    boolean isPresent(int node) {
        return heardAtReview.containsKey(node) && silentReviews(node) < ABSENT_REVIEWS;
    }

    /** Whether the node has been heard from since the other came to count as silent. */
    boolean hasOutlived(int node, int other) {
        return silentReviews(other) - silentReviews(node) >= ABSENT_REVIEWS;
    }

    /** Also true early in a term, before a node has found this leader. */
    boolean mayBeAlive(int node) {
        return clusterMap.stateOf(node) != NodeRecord.State.GONE && silentReviews(node) < ABSENT_REVIEWS;
    }

    /** By this leader, or by the last one and not heard since. */
    private boolean isMissed(int node) {
        return !mayBeAlive(node) || (inherited.contains(node) && !heardAtReview.containsKey(node));
    }

    boolean isOverdue(int node) {
        return silentReviews(node) > ABSENT_REVIEWS + REVIEWS_PER_HEARTBEAT
                && silenceOf(node).compareTo(repairAfter.get()) > 0;
    }

    private Duration silenceOf(int node) {
        return silences.getOrDefault(node, Duration.ZERO);
    }

    private long silentReviews(int node) {
        return review - heardAtReview.getOrDefault(node, 0L);
    }
}
