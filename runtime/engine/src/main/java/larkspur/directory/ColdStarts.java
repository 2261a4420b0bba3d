package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.directory.v1.Era;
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

    private final ClusterMap clusterMap;
    private final Stores stores;
    private final Map<GroupId, LogPosition> latest = new HashMap<>();

    ColdStarts(ClusterMap clusterMap, Stores stores) {
        this.clusterMap = clusterMap;
        this.stores = stores;
    }

    /** Call it as this node begins to lead, when the term's first entry is the last that is committed. */
    void lead(GroupId group, Store store) {
        LogPosition first = stores.committed(group);
        if (store.isColdStart()
                && first.getIndex() > 1
                && clusterMap.groupPlacement(group).getRecorded().getVotersCount() > 1) {
            store.put(ROW, first.toByteString());
        }
        ByteString row = store.get(ROW);
        if (row != null) {
            latest.put(group, parse(row));
        }
    }

    Optional<LogPosition> unrecorded(GroupPlacement groupPlacement) {
        return Optional.ofNullable(latest.get(GroupPlacements.idOf(groupPlacement)))
                .filter(start -> !groupPlacement.getColdStartsList().contains(start));
    }

    /**
     * Whether a replica here has committed what the cold starts that are new in this map rule out. One that works with its peers is
     * left alone: they have all gone back, and no other history of the group is left.
     */
    boolean contradict(News news) {
        return news.getBerthsList().stream().anyMatch(this::contradict)
                || contradict(Directory.GROUP, directorysStarts(news));
    }

    /** Those of the eras that are new. An entry says nothing of another log, so the list ends where the log may have begun anew. */
    private Stream<LogPosition> directorysStarts(News news) {
        Era own = clusterMap.history().era();
        return news.getErasList().stream()
                .filter(era -> era.getStart() >= own.getStart())
                .takeWhile(Era::hasFirstEntry)
                .filter(era -> !era.equals(own))
                .map(Era::getFirstEntry);
    }

    private boolean contradict(GroupPlacement groupPlacement) {
        GroupId group = GroupPlacements.idOf(groupPlacement);
        List<LogPosition> known = clusterMap.groupPlacement(group).getColdStartsList();
        return contradict(group, groupPlacement.getColdStartsList().stream().filter(start -> !known.contains(start)));
    }

    private boolean contradict(GroupId group, Stream<LogPosition> starts) {
        LogPosition own = stores.committed(group);
        return starts.anyMatch(start -> own.getTerm() < start.getTerm() && own.getIndex() >= start.getIndex())
                && stores.status().stream().noneMatch(replica -> replica.id().equals(group) && replica.ready());
    }

    private static LogPosition parse(ByteString row) {
        try {
            return LogPosition.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read a group's last cold start", e);
        }
    }
}
