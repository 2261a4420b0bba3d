package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.News;
import larkspur.platform.StorageFailure;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.replication.v1.LogPosition;

/**
 * Knows a folder of an abandoned future by its logs, where its map is the same as that of the backup which was restored.
 *
 * <p>The map lists the first entry of each term in which a group started cold. That entry is committed, so no entry of an earlier
 * term is ever committed at its index or later. A replica that has one went on from the backup in another way. Its terms are the
 * earlier ones, since terms leap at a cold start.
 */
final class ColdStarts {
    /** The latest of a group, in the table that services leave to it. So the next leader reports it, if this one could not. */
    private static final ByteString ROW = ByteString.copyFrom(new byte[] {0, 'c'});

    private record Known(LogPosition start, Stores.Leadership during) {}

    private final int self;
    private final ClusterMap clusterMap;
    private final Stores stores;
    private final Map<GroupId, Known> latest = new HashMap<>();

    ColdStarts(int self, ClusterMap clusterMap, Stores stores) {
        this.self = self;
        this.clusterMap = clusterMap;
        this.stores = stores;
    }

    /** Call it as this node begins to lead, when the term's first entry is the last that is committed. */
    void lead(GroupId group, Store store) {
        LogPosition first = stores.committed(group);
        // After a start that never passed, that one is where the history has parted.
        if (store.isColdStart()
                && stores.lastStart(group) != Stores.Start.UNCHECKED
                && first.getIndex() > 1
                && clusterMap.groupPlacement(group).getRecorded().getVotersCount() > 1) {
            store.put(ROW, first.toByteString());
        }
        ByteString row = store.get(ROW);
        if (row != null) {
            latest.put(group, new Known(parse(row), new Stores.Leadership(self, first.getTerm())));
        }
    }

    /** A start that has not passed its check may yet be undone, and the map would hold it against the right disks. */
    Optional<LogPosition> unrecorded(GroupPlacement groupPlacement) {
        GroupId group = GroupPlacements.idOf(groupPlacement);
        return Optional.ofNullable(latest.get(group))
                .filter(known -> !groupPlacement.getColdStartsList().contains(known.start)
                        && known.during.equals(stores.leadership(group))
                        && stores.lastStart(group) == Stores.Start.PASSED)
                .map(Known::start);
    }

    /**
     * Whether a replica here has committed what the cold starts that are new in this map rule out, and has writes that would be lost with it. One that
     * works with its peers is left alone: they have all gone back, and no other history of the group is left.
     */
    boolean contradict(News news) {
        return news.getBerthsList().stream().anyMatch(this::contradict);
    }

    private boolean contradict(GroupPlacement groupPlacement) {
        GroupId group = GroupPlacements.idOf(groupPlacement);
        List<LogPosition> known = clusterMap.groupPlacement(group).getColdStartsList();
        return rulingOut(groupPlacement)
                        .anyMatch(start -> !known.contains(start) && stores.hasWriteFrom(group, start.getIndex()))
                && stores.status().stream().noneMatch(replica -> replica.id().equals(group) && replica.ready());
    }

    /** Whether this node's replica has nothing of its own to lose. The directory's never has, since the node's map has it all. */
    boolean isExpendable(GroupId group) {
        return group.equals(Directory.GROUP)
                || (clusterMap.has(group)
                        && rulingOut(clusterMap.groupPlacement(group)).mapToLong(LogPosition::getIndex).min().stream()
                                .anyMatch(index -> !stores.hasWriteFrom(group, index)));
    }

    private Stream<LogPosition> rulingOut(GroupPlacement groupPlacement) {
        LogPosition own = stores.committed(GroupPlacements.idOf(groupPlacement));
        return groupPlacement.getColdStartsList().stream()
                .filter(start -> own.getTerm() < start.getTerm() && own.getIndex() >= start.getIndex());
    }

    private static LogPosition parse(ByteString row) {
        try {
            return LogPosition.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read a group's last cold start", e);
        }
    }
}
