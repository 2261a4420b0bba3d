package larkspur.directory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.directory.v1.Era;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.News;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Settings;
import larkspur.directory.v1.Splitting;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;

/** One copy of the map: a seat for each node, a placement for each group, and the cluster's settings. Rows are replaced, and never removed. */
public final class ClusterMap {
    private final Founding founding;
    private final List<NodeRecord> seats = new ArrayList<>();
    private final Map<Integer, Location> locations = new HashMap<>();
    private final Map<GroupId, GroupPlacement> groupPlacements = new LinkedHashMap<>();
    private final Map<Integer, Set<GroupId>> groupsByNode = new HashMap<>();
    private String cluster = ClusterId.NONE;
    private List<Era> eras = List.of();
    private Settings settings = Settings.getDefaultInstance();
    private int clusterVersion;
    private long version;
    private ShardMap shardMap;
    /** Negative until it has been counted. */
    private int stayingNodes = -1;

    ClusterMap(Founding founding) {
        this.founding = founding;
        this.shardMap = ShardMap.unsplit(founding.shards());
        for (int node = 0; node < founding.founders().size(); node++) {
            put(NodeRecord.newBuilder()
                    .setNode(node)
                    .setProfile(founding.founders().get(node).toBuilder().addAllServices(founding.servicesOf(node)))
                    .build());
        }
        founding.groupPlacements().forEach(this::put);
    }

    /** Another node's whole map. */
    public static ClusterMap of(Founding founding, News map) {
        ClusterMap clusterMap = new ClusterMap(founding);
        clusterMap.identify(map.getCluster());
        clusterMap.apply(map);
        return clusterMap;
    }

    public Settings settings() {
        return settings;
    }

    /** See {@link ClusterVersion#in}. Each order asks a dozen times. */
    public int clusterVersion() {
        return clusterVersion;
    }

    public long version() {
        return version;
    }

    public ShardMap shardMap() {
        return shardMap;
    }

    public History history() {
        return new History(cluster, eras, version);
    }

    /** False on an empty folder, until another node has given this one the map. */
    public boolean hasCluster() {
        return !cluster.equals(ClusterId.NONE);
    }

    /** By number. */
    public List<NodeRecord> seats() {
        return Collections.unmodifiableList(seats);
    }

    public int activeNodes() {
        return (int) seats.stream()
                .filter(seat -> seat.getState() == NodeRecord.State.ACTIVE)
                .count();
    }

    /** Those that have not {@linkplain #hasLeft left}. */
    int stayingNodes() {
        if (stayingNodes < 0) {
            stayingNodes = (int)
                    seats.stream().filter(seat -> !hasLeft(seat.getNode())).count();
        }
        return stayingNodes;
    }

    public Collection<GroupPlacement> groupPlacements() {
        return Collections.unmodifiableCollection(groupPlacements.values());
    }

    public Splitting splitting() {
        return groupPlacement(Directory.GROUP).getSplitting();
    }

    /** The group whose split makes the next shard, if the services share one. */
    GroupId nextToSplit() {
        return new GroupId(founding.sharedGroups().getFirst(), shardMap.parentOf(shardMap.count()));
    }

    boolean has(GroupId group) {
        return groupPlacements.containsKey(group);
    }

    /** A group that has been split off, and that the map does not have yet, is where its parent's copies are. It shares no stand-in. */
    public GroupPlacement groupPlacement(GroupId group) {
        if (group.shard() >= shardMap.count()) {
            GroupPlacement parent = groupPlacement(new GroupId(group.name(), shardMap.parentOf(group.shard())));
            return GroupPlacement.newBuilder()
                    .setService(group.name())
                    .setShard(group.shard())
                    .addAllTarget(GroupPlacements.homeOf(parent))
                    .setRecorded(parent.getRecorded())
                    .build();
        }
        return Objects.requireNonNull(groupPlacements.get(group), "the cluster has no such group");
    }

    /** Whether it is still as a restore from the backup wrote it. */
    public boolean isJustRestored() {
        return settings.getVersion() == 1 && history().eras().isEmpty();
    }

    /** Whether the node is draining, drained or gone. */
    boolean hasRetired(int node) {
        return node < seats.size()
                && (stateOf(node) == NodeRecord.State.DRAINING || stateOf(node) == NodeRecord.State.GONE);
    }

    /** Whether the node is drained or gone, and so may be switched off for good. */
    public boolean hasLeft(int node) {
        return hasRetired(node)
                && (stateOf(node) == NodeRecord.State.GONE
                        || groupsNeeding(node).isEmpty());
    }

    /** See {@link GroupPlacements#nodesNeededBy}. */
    public Set<GroupId> groupsNeeding(int node) {
        return Collections.unmodifiableSet(groupsByNode.getOrDefault(node, Set.of()));
    }

    /** Differs between two nodes that were given this number, before and after a restore. Empty if the map has no such node. */
    public OptionalLong eraOfSeat(int node) {
        return node < seats.size() ? OptionalLong.of(seats.get(node).getEra()) : OptionalLong.empty();
    }

    /** Whether the node is still the one at its address. A gone node's may be a new one's by now. */
    boolean keepsItsAddress(NodeRecord seat) {
        return seat.getState() != NodeRecord.State.GONE
                || seatAt(seat.getProfile().getUrl()).isEmpty();
    }

    /** A URL keeps its number, until its disk is declared gone. */
    public Optional<NodeRecord> seatAt(String url) {
        return seats.stream()
                .filter(seat -> seat.getState() != NodeRecord.State.GONE
                        && seat.getProfile().getUrl().equals(url))
                .findFirst();
    }

    /** Empty for one who has this version or a later one. */
    public News since(long known) {
        News.Builder news =
                News.newBuilder().setSince(known).setVersion(version).setCluster(cluster);
        if (known < history().era().getStart()) {
            news.addAllEras(eras);
        }
        if (known < version) {
            seats.stream().filter(seat -> seat.getVersion() > known).forEach(news::addSeats);
            groupPlacements.values().stream()
                    .filter(groupPlacement -> groupPlacement.getVersion() > known)
                    .forEach(news::addBerths);
        }
        if (known < settings.getVersion()) {
            news.setSettings(settings);
        }
        return news.build();
    }

    /** False if it is not news, or leaves a gap. */
    boolean canApply(News news) {
        return news.getVersion() > version && news.getSince() <= version;
    }

    /** An id comes only with the whole of the sender's map. */
    boolean isIdentifiedBy(News news) {
        return (canApply(news) || version >= news.getVersion()) && ClusterId.givesWayTo(cluster, news.getCluster());
    }

    /** Takes the rows and the cluster's id, as far as it can. */
    void take(News news) {
        if (isIdentifiedBy(news)) {
            cluster = news.getCluster();
        }
        apply(news);
    }

    /** Returns whether it {@linkplain #canApply could}. */
    boolean apply(News news) {
        if (!canApply(news)) {
            return false;
        }
        news.getSeatsList().forEach(this::put);
        news.getBerthsList().forEach(this::put);
        if (news.hasSettings()) {
            put(news.getSettings());
        }
        putEras(news.getErasList());
        version = news.getVersion();
        return true;
    }

    /** Returns whether it took this id, which it does only in place of a lesser one. */
    boolean identify(String id) {
        boolean isNew = ClusterId.givesWayTo(cluster, id);
        cluster = isNew ? id : cluster;
        return isNew;
    }

    /** Takes all of them, or none. */
    void putEras(List<Era> all) {
        if (!all.isEmpty()) {
            eras = List.copyOf(all);
            version = Math.max(version, all.getLast().getStart());
        }
    }

    public Founding founding() {
        return founding;
    }

    NodeRecord.State stateOf(int node) {
        return seats.get(node).getState();
    }

    /** Whether the node may hold the groups of this name. */
    boolean serves(NodeRecord seat, String service) {
        return !founding.serviceNodes().containsKey(service)
                || seat.getProfile().getServicesList().contains(service);
    }

    public Location locationOf(int node) {
        return Objects.requireNonNull(locations.get(node));
    }

    boolean areOnSeparateMachines(List<Integer> nodes) {
        return Location.areOnSeparateMachines(
                nodes.stream().map(this::locationOf).toList());
    }

    /** False only for a cluster that an earlier release has founded on fewer. Its replicas must share machines, or it would have fewer copies. */
    boolean hasHadEnoughMachines(String service) {
        return Location.countMachines(
                        seats.stream().filter(seat -> serves(seat, service)).map(seat -> locationOf(seat.getNode())))
                >= Founding.COPIES;
    }

    /** How many replicas of one group these nodes can hold. */
    long countPlaces(String service, Stream<NodeRecord> nodes) {
        return hasHadEnoughMachines(service)
                ? Location.countMachines(nodes.map(seat -> locationOf(seat.getNode())))
                : nodes.count();
    }

    void put(NodeRecord seat) {
        stayingNodes = -1;
        locations.put(seat.getNode(), Location.of(seat.getProfile()));
        if (seat.getNode() == seats.size()) {
            seats.add(seat);
        } else {
            seats.set(seat.getNode(), seat);
        }
        version = Math.max(version, seat.getVersion());
    }

    void put(Settings changed) {
        settings = changed;
        clusterVersion = ClusterVersion.in(changed);
        version = Math.max(version, changed.getVersion());
    }

    void put(GroupPlacement groupPlacement) {
        stayingNodes = -1;
        GroupId group = GroupPlacements.idOf(groupPlacement);
        GroupPlacement old = groupPlacements.put(group, groupPlacement);
        if (group.shard() >= shardMap.count()) {
            shardMap = new ShardMap(shardMap.founded(), group.shard() + 1);
        }
        if (old != null) {
            GroupPlacements.nodesNeededBy(old).forEach(node -> groupsOf(node).remove(group));
        }
        GroupPlacements.nodesNeededBy(groupPlacement)
                .forEach(node -> groupsOf(node).add(group));
        version = Math.max(version, groupPlacement.getVersion());
    }

    private Set<GroupId> groupsOf(int node) {
        return groupsByNode.computeIfAbsent(node, _ -> new LinkedHashSet<>());
    }
}
