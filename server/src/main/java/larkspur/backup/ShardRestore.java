package larkspur.backup;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import larkspur.engine.fence.RestoredFence;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;
import larkspur.replication.RestoredStore;
import larkspur.spi.v1.BackupEnd;
import larkspur.storage.Position;
import larkspur.storage.StoreFolder;

/**
 * Restores one shard's groups to states that they can have had together. Their logs end at different moments, so each applies an entry only once the
 * others have the events that it took from them, and have taken those that it has deleted.
 */
final class ShardRestore {
    /**
     * @param reachedMillis all that the shard had committed by this time of day is back
     * @param shortfall tells apart the states that damage can leave the shard in. Empty if none was met, or it cost nothing
     */
    record Outcome(Map<GroupId, Position> ends, long reachedMillis, String shortfall) {}

    private static final class NoBaseLeft extends IOException {
        private static final long serialVersionUID = 1;

        NoBaseLeft(GroupFolder folder) {
            super(folder.path() + " has no base that can be used");
        }
    }

    private final Map<GroupId, RestorePoint> latest;
    private final Map<GroupId, RestorePoint> points;
    private final Restore.Choice choice;
    private final BackupEnd backupEnd;
    private final ShardMap shards;
    private final StoredSplits splits;
    private final Function<GroupId, List<Restore.Folder>> holders;
    private final Restore.Folder scratch;
    private final Executor readers;
    private boolean metDamage;
    private boolean metDamagedLog;

    /** @param scratch for the groups that no folder holds, which are replayed only to find where the others must stop */
    ShardRestore(
            Map<GroupId, RestorePoint> points,
            Restore.Choice choice,
            BackupEnd backupEnd,
            ShardMap shards,
            StoredSplits splits,
            Function<GroupId, List<Restore.Folder>> holders,
            Restore.Folder scratch,
            Executor readers) {
        this.latest = points;
        this.points = new LinkedHashMap<>(points);
        this.choice = choice;
        this.backupEnd = backupEnd;
        this.shards = shards;
        this.splits = splits;
        this.holders = holders;
        this.scratch = scratch;
        this.readers = readers;
    }

    Outcome run() throws IOException {
        try {
            return fromBases();
        } catch (NoBaseLeft e) {
            int shard = latest.keySet().iterator().next().shard();
            if (!metDamage) {
                throw new DamagedBackup(String.valueOf(e.getMessage()));
            }
            choice.onDamage()
                    .accept(new DamagedBackup(
                            "%s, so shard %d is restored empty. Only the providers and the archive can give its orders back"
                                    .formatted(e.getMessage(), shard)));
            Map<GroupId, Position> ends = new LinkedHashMap<>();
            latest.forEach((group, point) -> ends.put(group, makeEmpty(group, point)));
            return new Outcome(ends, 0, "\nempty " + shard);
        }
    }

    /** The group keeps its names, so that recovery finds its calls at the providers. */
    private Position makeEmpty(GroupId group, RestorePoint point) {
        Position end = new Position(
                point.state().getLast().getTerm(), point.state().getLast().getIndex());
        for (Restore.Folder folder : holders.apply(group)) {
            try (RestoredStore store = RestoredStore.empty(folder.disk(), folder.engine(), group, end)) {
                RestoredFence.closeEmpty(
                        point.chain().folder().lineage(),
                        point.chain().fence(),
                        point.state().getName(),
                        new TreeMap<>(point.state().getChildrenMap()).headMap(shards.count()),
                        store::finish);
            }
        }
        return end;
    }

    private Outcome fromBases() throws IOException {
        while (true) {
            agreeOnTimeline();
            Map<GroupId, GroupReplay> replays = new LinkedHashMap<>();
            try {
                if (open(replays) && replay(replays)) {
                    return finish(replays);
                }
            } finally {
                replays.values().forEach(GroupReplay::close);
                points.keySet().stream()
                        .filter(group -> holders.apply(group).isEmpty())
                        .forEach(group -> new StoreFolder(scratch.disk(), scratch.engine(), group.toString()).delete());
            }
        }
    }

    /** Just after a recovery, some groups may have no base in the new timeline yet. */
    private void agreeOnTimeline() throws IOException {
        Comparator<RestorePoint> byTimeline =
                Comparator.comparingInt(point -> point.chain().fence().timeline());
        while (true) {
            RestorePoint latest = Collections.max(points.values(), byTimeline);
            if (byTimeline.compare(latest, Collections.min(points.values(), byTimeline)) == 0) {
                return;
            }
            fallBack(latest, RestorePoint.latestBefore(latest.chain(), choice));
        }
    }

    /** Returns false if a group has had to fall back. */
    private boolean open(Map<GroupId, GroupReplay> replays) throws IOException {
        for (RestorePoint point : List.copyOf(points.values())) {
            GroupId group = point.chain().folder().group();
            RestorePath path = null;
            try {
                path = RestorePath.to(point, splits)
                        .orElseThrow(
                                () -> new DamagedBackup(point.chain().folder().path()
                                        + " has no base, and its parent's backup lacks the split"));
                replays.put(
                        group,
                        new GroupReplay(
                                point,
                                path,
                                choice,
                                shards,
                                holders.apply(group).stream().findFirst().orElse(scratch),
                                readers));
            } catch (DamagedBackup e) {
                choice.onDamage().accept(e);
                metDamage = true;
                fallBack(
                        point,
                        path == null ? RestorePoint.latestBefore(point.chain(), choice) : point.withoutItsBase(choice));
                return false;
            }
        }
        return true;
    }

    /** Returns false if a group has had to fall back. */
    private boolean replay(Map<GroupId, GroupReplay> replays) throws IOException {
        Function<GroupReplay, List<GroupReplay>> others = one ->
                replays.values().stream().filter(other -> !other.equals(one)).toList();
        for (boolean advanced = true; advanced; ) {
            advanced = false;
            for (GroupReplay replay : replays.values()) {
                advanced |= replay.advanceWith(others.apply(replay));
            }
        }
        metDamagedLog |= replays.values().stream().anyMatch(GroupReplay::hasMetDamage);
        for (var replay : replays.entrySet()) {
            if (!replay.getValue().fits(others.apply(replay.getValue()))) {
                RestorePoint point = requireNonNull(points.get(replay.getKey()));
                fallBack(point, point.withoutItsBase(choice));
                return false;
            }
        }
        return true;
    }

    private void fallBack(RestorePoint from, Optional<RestorePoint> earlier) throws NoBaseLeft {
        GroupFolder folder = from.chain().folder();
        points.put(folder.group(), earlier.orElseThrow(() -> new NoBaseLeft(folder)));
    }

    private Outcome finish(Map<GroupId, GroupReplay> replays) throws DamagedBackup {
        Map<GroupId, Position> ends = new LinkedHashMap<>();
        StringBuilder shortfall = new StringBuilder();
        // An operator who skips damage has been told of it, and has accepted what that loses.
        BackupEnd expected = metDamage || metDamagedLog ? BackupEnd.getDefaultInstance() : backupEnd;
        for (var replay : replays.entrySet()) {
            if ((metDamage || metDamagedLog) && !replay.getValue().isAt(requireNonNull(latest.get(replay.getKey())))) {
                shortfall.append('\n').append(replay.getValue().place());
            }
            List<Restore.Folder> folders = holders.apply(replay.getKey());
            if (!folders.isEmpty()) {
                ends.put(replay.getKey(), replay.getValue().finish(folders.subList(1, folders.size()), expected));
            }
        }
        return new Outcome(
                ends,
                replays.values().stream()
                        .mapToLong(GroupReplay::reachedMillis)
                        .min()
                        .orElseThrow(),
                shortfall.toString());
    }
}
