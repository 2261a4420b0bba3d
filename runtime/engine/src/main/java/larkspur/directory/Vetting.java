package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.directory.v1.Era;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Stamp;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;
import larkspur.replication.Memberships;
import larkspur.replication.Stores;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whose map a node follows. A node that starts can't tell whether its own disk is old, so that a later map is the truth,
 * or all nodes were restored, so that a later map is a leftover. It is <i>confirmed</i> once a working directory stands behind
 * its map. After a cold start that directory has begun an era, by which every leftover is known from then on.
 */
final class Vetting {
    private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);
    /** Time for the nodes of a backup to be started one by one. Until then their own directory may yet confirm them. */
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** Far longer than a leader that has been deposed goes on believing that it leads. */
    private static final Duration PROOF = Duration.ofSeconds(10);

    private static final int RECENT_HEARTBEATS = 5;

    /** With a node whose map is apart. The two ask each other at every heartbeat, so a long silence ends it. */
    private record Meeting(long firstNanos, long latestNanos) {}

    private record Dissent(Era era, long atNanos) {}

    private final Loop loop;
    private final ClusterMap clusterMap;
    private final Stores stores;
    private final int self;
    private final long startedNanos;
    private final Map<Integer, Long> contradictedSinceNanos = new HashMap<>();
    private final Set<Integer> refused = new HashSet<>();
    private final Map<Integer, Meeting> meetings = new HashMap<>();
    private final Map<Integer, Dissent> dissents = new HashMap<>();
    private @Nullable Long confirmedNanos;
    private @Nullable Long leaderHeardNanos;

    Vetting(Loop loop, ClusterMap clusterMap, Stores stores, int self) {
        this.loop = loop;
        this.clusterMap = clusterMap;
        this.stores = stores;
        this.self = self;
        this.startedNanos = loop.nanoTime();
    }

    boolean isConfirmed() {
        return confirmedNanos != null;
    }

    Stamp stamp() {
        Stamp.Builder stamp = clusterMap.history().stamp();
        if (confirmedNanos != null) {
            stamp.setConfirmedMillis(
                    Duration.ofNanos(loop.nanoTime() - confirmedNanos).toMillis());
        }
        return stamp.setLed(leaderHeardNanos != null
                        && loop.nanoTime() - leaderHeardNanos < recently().toNanos())
                .build();
    }

    /** This node leads the directory, and its map shows all that the directory has committed. */
    void confirm() {
        if (confirmedNanos == null) {
            confirmedNanos = loop.nanoTime();
        }
    }

    /** Takes the word of a confirmed node whose map this one has reached. Its age passes on, and so outlasts restarts. */
    void confirmBy(Stamp other) {
        if (confirmedNanos == null
                && other.hasConfirmedMillis()
                && clusterMap.hasCluster()
                && clusterMap.history().relationOf(other) == History.Relation.REACHED) {
            confirmedNanos = loop.nanoTime()
                    - Duration.ofMillis(other.getConfirmedMillis()).toNanos();
        }
    }

    /** The directory's leader has answered this node. */
    void heardLeader() {
        leaderHeardNanos = loop.nanoTime();
    }

    Optional<Long> leaderHeardNanos() {
        return Optional.ofNullable(leaderHeardNanos);
    }

    private Duration recently() {
        return HeartbeatSender.heartbeatPeriod(clusterMap).multipliedBy(RECENT_HEARTBEATS);
    }

    /**
     * Of two histories that are apart, the one whose directory is at work goes on, or else the one that has been in use for longer.
     * A machine that thaws believes for a moment that its directory works, so two confirmed nodes first wait that out,
     * unless the winner has only just been confirmed.
     *
     * @param node the other of the two nodes, whichever stamp is its
     */
    boolean prevails(Stamp one, Stamp other, int node) {
        // Two clusters may both be meant to run.
        if (other.hasConfirmedMillis() && !ClusterId.agree(one.getCluster(), other.getCluster())) {
            return false;
        }
        long now = loop.nanoTime();
        Meeting last = meetings.get(node);
        Meeting meeting = new Meeting(
                last != null && now - last.latestNanos < 2 * recently().toNanos() ? last.firstNanos : now, now);
        meetings.put(node, meeting);
        long apartNanos = now - meeting.firstNanos;
        return one.hasConfirmedMillis()
                && one.getLed()
                && (!other.hasConfirmedMillis()
                        || ((apartNanos > recently().toNanos()
                                        || one.getConfirmedMillis() < recently().toMillis())
                                && (!other.getLed() || one.getConfirmedMillis() > other.getConfirmedMillis())));
    }

    /** Whether both are confirmed histories of one cluster, and the first has been in use for clearly longer. */
    static boolean isOlder(Stamp one, Stamp other) {
        return one.hasConfirmedMillis()
                && other.hasConfirmedMillis()
                && ClusterId.agree(one.getCluster(), other.getCluster())
                && one.getConfirmedMillis() - other.getConfirmedMillis() > PROOF.toMillis();
    }

    /**
     * Takes the stamp of a node whose map is apart from this one's. Neither history can be confirmed while its directory's replicas
     * wait for each other at their gates. So a replica gives up if most of its group goes on showing it one other history.
     */
    boolean isOutvoted(int node, Stamp other) {
        long now = loop.nanoTime();
        dissents.put(node, new Dissent(other.getEra(), now));
        List<Integer> voters =
                clusterMap.groupPlacement(Directory.GROUP).getRecorded().getVotersList();
        long against = voters.stream()
                .flatMap(voter -> Stream.ofNullable(dissents.get(voter)))
                .filter(dissent -> dissent.era.equals(other.getEra())
                        && now - dissent.atNanos < recently().toNanos())
                .count();
        // A confirmed node knows better, and is given the time to speak.
        return !isConfirmed()
                && now - startedNanos > PROOF.toNanos()
                && voters.contains(self)
                && 2 * against > voters.size();
    }

    void noteApart(int node, Stamp other) {
        if (refused.add(node)) {
            LOG.error(
                    "Refused node {}: its data folder is of {}",
                    node,
                    ClusterId.agree(clusterMap.history().cluster(), other.getCluster())
                            ? "a history that has parted from this node's, as after a restore that left one of them out"
                            : "the cluster " + other.getCluster() + ", and this node's of "
                                    + clusterMap.history().cluster());
        }
    }

    /** A start gate's answer passes memberships on, so it is taken only from a node whose map is known to be no leftover. */
    boolean admitsToGates(Stamp other) {
        History own = clusterMap.history();
        return clusterMap.hasCluster()
                && switch (own.relationOf(other)) {
                    case REACHED -> true;
                    case AHEAD -> isConfirmed() && other.getEra().equals(own.era());
                    case APART -> false;
                };
    }

    /** Whether to take a later map, of which these are the news. */
    boolean mayFollow(int node, Stamp other, News news) {
        if (isConfirmed() || !clusterMap.hasCluster()) {
            return true;
        }
        // Two restores of one state can have one id. If this node has run in the other's history, that is the earlier
        // restore's.
        if (!hasBeenLedSinceThisStart(other)
                && clusterMap.isJustRestored()
                && news.getSeatsList().stream().anyMatch(seat -> seat.getNode() == self && seat.getDeclared())) {
            if (refused.add(node)) {
                LOG.error(
                        "Refused node {}: its data folder is from before this node's was restored. Restore it too. If this node was restored by mistake, start it on its former folder or an empty one",
                        node);
            }
            return false;
        }
        // A backup has every node that held a replica then. Any other may have been left out of the restore.
        boolean holder = holdsAnything(node, clusterMap.groupPlacements().stream());
        if (other.hasConfirmedMillis() && (holder || other.getLed())) {
            return holder || contradicting(news).findAny().isEmpty();
        }
        // If its map were true, the nodes that it names would have it too.
        if (!holdsAnything(node, placementsAfter(news))) {
            if (holder && loop.nanoTime() - startedNanos > PROOF.toNanos() && refused.add(node)) {
                LOG.error(
                        "Refused node {}: its map is later than this node's, and says that it was drained. If every node was restored from a backup, put its folder back too. If only this node has an old folder, wait and change nothing",
                        node);
            }
            return false;
        }
        return contradicting(news).findAny().isEmpty()
                && (holder || loop.nanoTime() - startedNanos > PATIENCE.toNanos());
    }

    /** A node that has run on through its peers' restore is still confirmed, and for a moment still believes that it is led. */
    private boolean hasBeenLedSinceThisStart(Stamp other) {
        Duration up = Duration.ofNanos(loop.nanoTime() - startedNanos);
        return other.hasConfirmedMillis()
                && (other.getConfirmedMillis() <= up.toMillis() || (other.getLed() && up.compareTo(recently()) > 0));
    }

    private static boolean holdsAnything(int node, Stream<GroupPlacement> groupPlacements) {
        return groupPlacements.anyMatch(
                groupPlacement -> GroupPlacements.nodesNeededBy(groupPlacement).contains(node));
    }

    private Stream<GroupPlacement> placementsAfter(News news) {
        Set<GroupId> changed =
                news.getBerthsList().stream().map(GroupPlacements::idOf).collect(Collectors.toSet());
        return Stream.concat(
                news.getBerthsList().stream(),
                clusterMap.groupPlacements().stream()
                        .filter(groupPlacement -> !changed.contains(GroupPlacements.idOf(groupPlacement))));
    }

    /** Whether a node's map has gone on recording a change of members that a group under this node's lead never made. */
    boolean isDisproved(int node, News news) {
        if (contradicting(news).noneMatch(leader -> leader.node() == self)) {
            contradictedSinceNanos.remove(node);
            return false;
        }
        return loop.nanoTime() - contradictedSinceNanos.computeIfAbsent(node, _ -> loop.nanoTime()) > PROOF.toNanos();
    }

    /** The leaders of this node's working groups whose members have, by these news, since changed. */
    private Stream<Stores.Leadership> contradicting(News news) {
        return stores.status().stream()
                .filter(replica -> replica.ready()
                        && news.getBerthsList().stream()
                                .anyMatch(groupPlacement -> GroupPlacements.idOf(groupPlacement)
                                                .equals(replica.id())
                                        && Memberships.isLater(groupPlacement.getRecorded(), replica.members())))
                .flatMap(replica -> Stream.ofNullable(replica.leadership()));
    }
}
