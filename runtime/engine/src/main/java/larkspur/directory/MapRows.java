package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Era;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.News;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Setting;
import larkspur.directory.v1.Settings;
import larkspur.directory.v1.SettingsChange;
import larkspur.directory.v1.Splitting;
import larkspur.platform.StorageFailure;
import larkspur.replication.Store;
import larkspur.replication.v1.LogPosition;
import org.jspecify.annotations.Nullable;

/** The map as rows of the directory's store, and its leader's view of it. All changes of one entry are one version. */
final class MapRows {
    private static final char SEATS = 'n';
    private static final char PLACEMENTS = 'g';
    private static final char SETTINGS = 's';
    /** One row: news with only the cluster's id and its eras. */
    private static final char HISTORY = 'h';

    private static final int MOST_RECORDED_CHANGES = 100;

    /** Five years of a key that is replaced every month, in two steps. */
    private static final int MOST_REPLACED_VALUES = 120;

    /** A fence's timeline has 31 bits, which last until 2088 from here. */
    private static final Instant ERAS_COUNT_FROM = Instant.parse("2020-01-01T00:00:00Z");

    private final Store store;
    private final ClusterMap clusterMap;
    private final Set<Integer> concerned = new LinkedHashSet<>();
    private long sealed;

    MapRows(Founding founding, Store store) {
        this.store = store;
        this.clusterMap = new ClusterMap(founding);
        read(SEATS, NodeRecord.parser(), clusterMap::put);
        read(PLACEMENTS, GroupPlacement.parser(), clusterMap::put);
        read(SETTINGS, Settings.parser(), clusterMap::put);
        read(HISTORY, News.parser(), row -> {
            clusterMap.identify(row.getCluster());
            clusterMap.putEras(row.getErasList());
        });
        sealed = clusterMap.version();
    }

    /**
     * Begins an era. It goes on from this node's map if that is later than the rows, as when the directory's own disks were lost
     * or restored while other nodes kept theirs.
     *
     * @param firstEntry of this term
     */
    void beginEra(ClusterMap own, LogPosition firstEntry, Instant now, RandomGenerator random) {
        Era.Builder era = Era.newBuilder();
        News missed = own.since(sealed);
        if (clusterMap.apply(missed)) {
            missed.getSeatsList().forEach(this::write);
            missed.getBerthsList().forEach(this::write);
            if (missed.hasSettings()) {
                write(missed.getSettings());
            }
            sealed = clusterMap.version();
        } else {
            era.setFirstEntry(firstEntry);
        }
        clusterMap.identify(own.history().cluster());
        clusterMap.identify(ClusterId.drawForUpgraded(random));
        era.setBegan(Math.clamp(
                ERAS_COUNT_FROM.until(now, ChronoUnit.SECONDS),
                clusterMap.history().era().getBegan(),
                Integer.MAX_VALUE));
        List<Era> eras = new ArrayList<>(clusterMap.history().eras());
        eras.add(era.setId(random.nextLong()).setStart(nextVersion()).build());
        clusterMap.putEras(eras);
        store.put(
                key(HISTORY, ""),
                News.newBuilder()
                        .setCluster(clusterMap.history().cluster())
                        .addAllEras(eras)
                        .build()
                        .toByteString());
    }

    /** With the changes that have yet to commit. */
    ClusterMap clusterMap() {
        return clusterMap;
    }

    long nextVersion() {
        return sealed + 1;
    }

    void put(NodeRecord.Builder changed) {
        NodeRecord seat = changed.setVersion(nextVersion()).build();
        write(seat);
        clusterMap.put(seat);
        concerned.add(seat.getNode());
    }

    void put(GroupPlacement.Builder changed) {
        GroupPlacement groupPlacement = changed.setVersion(nextVersion()).build();
        GroupPlacement old = clusterMap.groupPlacement(GroupPlacements.idOf(groupPlacement));
        write(groupPlacement);
        clusterMap.put(groupPlacement);
        if (!old.getRecorded().equals(groupPlacement.getRecorded()) || old.getPlan() != groupPlacement.getPlan()) {
            concerned.addAll(GroupPlacements.nodesOf(old));
            concerned.addAll(GroupPlacements.nodesOf(groupPlacement));
        }
    }

    void put(Splitting splitting) {
        if (!splitting.equals(clusterMap.splitting())) {
            put(clusterMap.groupPlacement(Directory.GROUP).toBuilder().setSplitting(splitting));
            tellNextToSplit();
        }
    }

    /** Its nodes get the news at once. */
    void tellNextToSplit() {
        concerned.addAll(GroupPlacements.nodesOf(clusterMap.groupPlacement(clusterMap.nextToSplit())));
    }

    /** Gives these settings new values, under the next number. Every node is told at once. */
    void change(Map<String, Setting> changed) {
        change(changed, clusterMap.settings().toBuilder());
    }

    /** The same for an operator, whose change is recorded. */
    void changeAndRecord(Map<String, Setting> changed, long atMillis, String by) {
        change(
                changed,
                with(SettingsChange.newBuilder().addAllNames(changed.keySet()).setBy(by), atMillis));
    }

    /** Records an operator's command that changes no setting. */
    void record(Command command, String verb, int number) {
        if (command.getAskedAtMillis() > 0) {
            put(
                    Map.of(),
                    with(
                            SettingsChange.newBuilder()
                                    .setVerb(verb)
                                    .setNumber(number)
                                    .setBy(command.getBy()),
                            command.getAskedAtMillis()));
        }
    }

    private Settings.Builder with(SettingsChange.Builder change, long atMillis) {
        Settings.Builder next = clusterMap.settings().toBuilder();
        long earliest = next.getChangesCount() == 0
                ? 0
                : next.getChangesList().getLast().getAtMillis() + 1;
        next.addChanges(change.setAtMillis(Math.max(earliest, atMillis)));
        return next.getChangesCount() > MOST_RECORDED_CHANGES
                ? next.removeChanges(oldestOfCommonestKind(next.getChangesList()))
                : next;
    }

    /** So that a script which keeps tuning one limit can't push a key's replacement out of the record. */
    private static int oldestOfCommonestKind(List<SettingsChange> changes) {
        List<String> kinds = changes.stream()
                .map(change -> change.getVerb() + String.join(",", change.getNamesList()))
                .toList();
        return kinds.indexOf(
                Collections.max(kinds, Comparator.comparingInt(kind -> Collections.frequency(kinds, kind))));
    }

    private void change(Map<String, Setting> changed, Settings.Builder next) {
        put(changed, next.setNumber(next.getNumber() + 1));
    }

    /** For a new cluster. It takes no number, since 0 means that no node has given its options yet. */
    void setVersion(int version) {
        put(Map.of(ClusterVersion.NAME, ClusterVersion.settingOf(version)), clusterMap.settings().toBuilder());
    }

    private void put(Map<String, Setting> changed, Settings.Builder next) {
        next.setVersion(nextVersion());
        changed.forEach((name, setting) -> next.putByName(
                name,
                setting.toBuilder()
                        .setVersion(nextVersion())
                        .setRevision(
                                next.containsByName(name)
                                        ? next.getByNameOrThrow(name).getRevision() + 1
                                        : 0)
                        .addAllReplacedDigests(digestsOf(next.getByNameMap().get(name)))
                        .build()));
        Settings settings = next.build();
        write(settings);
        clusterMap.put(settings);
        clusterMap.seats().forEach(seat -> concerned.add(seat.getNode()));
    }

    private static List<Long> digestsOf(@Nullable Setting replaced) {
        return replaced == null
                ? List.of()
                : Stream.of(
                                List.of(replaced.getDigest()),
                                replaced.getReplacedDigestsList(),
                                replaced.getBackedUpDigestsList())
                        .flatMap(List::stream)
                        .distinct()
                        .limit(MOST_REPLACED_VALUES)
                        .toList();
    }

    /** Once this entry has committed, passes on what it changed, and the nodes that have to act on it. */
    void seal(BiConsumer<News, Set<Integer>> committed) {
        if (clusterMap.version() > sealed) {
            News news = clusterMap.since(sealed);
            Set<Integer> nodes = new LinkedHashSet<>(concerned);
            store.whenCommitted(() -> committed.accept(news, nodes));
            sealed = clusterMap.version();
            concerned.clear();
        }
    }

    private void write(NodeRecord seat) {
        store.put(key(SEATS, String.format(Locale.ROOT, "%05d", seat.getNode())), seat.toByteString());
    }

    private void write(GroupPlacement groupPlacement) {
        store.put(key(PLACEMENTS, GroupPlacements.idOf(groupPlacement).toString()), groupPlacement.toByteString());
    }

    private void write(Settings settings) {
        store.put(key(SETTINGS, ""), settings.toByteString());
    }

    private <M> void read(char table, Parser<M> parser, Consumer<M> visitor) {
        store.scan(key(table, ""), key(table, "~"), (_, value) -> {
            try {
                visitor.accept(parser.parseFrom(value));
                return true;
            } catch (InvalidProtocolBufferException e) {
                throw new StorageFailure("Could not read a row of the directory", e);
            }
        });
    }

    private static ByteString key(char table, String name) {
        return ByteString.copyFromUtf8(table + name);
    }
}
