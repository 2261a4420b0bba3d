package larkspur.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import larkspur.backup.v1.BaseManifest;
import larkspur.backup.v1.EntryId;
import larkspur.backup.v1.LogSegment;
import larkspur.engine.fence.RestoredFence;
import larkspur.engine.transactions.EventMarks;
import larkspur.platform.Disk;
import larkspur.platform.ShardMap;
import larkspur.platform.ShardRange;
import larkspur.replication.LogTail;
import larkspur.replication.RestoredStore;
import larkspur.replication.v1.FilesElsewhere;
import larkspur.spi.v1.BackupEnd;
import larkspur.storage.AbsentList;
import larkspur.storage.Position;
import larkspur.storage.SealedName;
import org.jspecify.annotations.Nullable;

/** Loads one group's base into a folder, and applies the entries that follow. All methods block. */
final class GroupReplay implements AutoCloseable {
    private final RestorePoint point;
    private final Restore.Choice choice;
    private final ShardMap shards;
    private final ReadAhead<LogSegment> segments;
    private final RestoredStore store;
    private final Queue<LogTail.Entry> entries = new ArrayDeque<>();
    private EventMarks marks;
    private long segmentMillis;
    private long reachedMillis;
    private boolean metDamage;

    GroupReplay(
            RestorePoint point,
            RestorePath path,
            Restore.Choice choice,
            ShardMap shards,
            Restore.Folder folder,
            Executor readers)
            throws IOException {
        this.point = point;
        this.choice = choice;
        this.shards = shards;
        this.segments = new ReadAhead<>(
                readers,
                path.spans().stream()
                        .flatMap(span -> LongStream.rangeClosed(span.first(), span.last())
                                .mapToObj(number -> () -> span.read(number))));
        this.segmentMillis = path.base().getAtMillis();
        GroupFolder source = point.chain().folder();
        load(
                BaseFolder.of(path.folder(), path.base()),
                folder.disk(),
                RestoredStore.incoming(folder.disk(), folder.engine(), source.group()),
                readers);
        this.store = new RestoredStore(folder.disk(), folder.engine(), source.group());
        this.marks = EventMarks.NONE.with(store::get);
    }

    private void load(BaseFolder base, Disk disk, String folder, Executor readers) throws IOException {
        Map<Boolean, List<BaseManifest.File>> byIsLeft = base.locate(base.readManifest()).stream()
                .collect(
                        Collectors.partitioningBy(file -> choice.early().isPresent() && SealedName.is(file.getName())));
        leaveInBackup(base, byIsLeft.getOrDefault(true, List.of()), disk, folder);
        List<BaseManifest.File> files = byIsLeft.getOrDefault(false, List.of());
        ReadAhead<byte[]> parts = new ReadAhead<>(
                readers,
                BaseFolder.partsOf(files).stream()
                        .map(part -> () -> base.files().read(part)));
        for (BaseManifest.File file : files) {
            try (Disk.File target = disk.open(folder + "/" + file.getName())) {
                for (int part = 0; part < file.getParts(); part++) {
                    target.write(target.size(), ByteBuffer.wrap(parts.next()));
                }
                target.sync();
            }
        }
    }

    private void leaveInBackup(BaseFolder base, List<BaseManifest.File> files, Disk disk, String folder)
            throws IOException {
        if (!files.isEmpty()) {
            base.requirePresent(files);
            FilesElsewhere.Builder left =
                    FilesElsewhere.newBuilder().setSource(choice.early().orElseThrow());
            files.forEach(file -> left.addFilesBuilder().setName(file.getName()).setPlace(file.toByteString()));
            AbsentList.write(disk, folder, left.build());
        }
    }

    /** Applies entries up to the first that rests on something which the shard's other groups lack so far. Returns whether there were any. */
    boolean advanceWith(List<GroupReplay> others) throws IOException {
        Position before = store.end();
        for (LogTail.Entry entry = peek(); entry != null; entry = peek()) {
            if (RestoredStore.forksFrom(shards.count(), entry.bytes())) {
                break;
            }
            if (!others.isEmpty()) {
                EventMarks next = marks.with(RestoredStore.writesIn(entry.bytes(), EventMarks.KEYS)::get);
                if (others.stream().anyMatch(other -> next.isAheadOf(other.marks))) {
                    break;
                }
                marks = next;
            }
            store.apply(entries.remove());
        }
        return !store.end().equals(before);
    }

    /** Whether its rows are a state that the group has had, and that fits the others'. Otherwise its base is too late. */
    boolean fits(List<GroupReplay> others) {
        return store.end().index() >= point.base().getWholeAtIndex()
                && RestoredFence.childrenIn(store::get).stream().allMatch(child -> child < shards.count())
                && others.stream().noneMatch(other -> marks.isAheadOf(other.marks));
    }

    /** All that had committed by this time of day has been applied. */
    long reachedMillis() {
        return reachedMillis;
    }

    boolean hasMetDamage() {
        return metDamage;
    }

    /** Whether its rows are those of that point, from whichever base. */
    boolean isAt(RestorePoint other) {
        EntryId last = other.state().getLast();
        return point.chain().fence().equals(other.chain().fence())
                && store.end().equals(new Position(last.getTerm(), last.getIndex()));
    }

    /** Names the state that it has reached. */
    String place() {
        return String.join(
                " ",
                point.chain().folder().path(),
                point.chain().fence().text(),
                store.end().term() + ":" + store.end().index());
    }

    /** Makes the rows durable, with their shard closed, here and in the other folders. Returns their last entry. */
    Position finish(List<Restore.Folder> others, BackupEnd end) throws DamagedBackup {
        GroupFolder source = point.chain().folder();
        int shard = source.group().shard();
        if ((shard >= shards.founded() && !RestoredFence.nameIn(store::get).startsWith(shard + "."))
                || RestoredFence.childrenIn(store::get).size()
                        < shards.rangeOf(shard).depth()
                                - ShardRange.ofNew(shards.founded(), shard).depth()) {
            throw new DamagedBackup(
                    source.path() + " can't be read as far as its split. Give --before with a time before that split");
        }
        if (isAt(point) && point.state().hasPromise()) {
            // The last segment's own promise follows its entries. Without it the group would not go on from that
            // segment.
            store.replace(Promises.KEY, point.state().getPromise().toByteString());
        }
        RestoredFence.close(store::get, end, store::finish);
        others.forEach(other -> store.copyTo(other.disk(), other.engine()));
        return store.end();
    }

    private LogTail.@Nullable Entry peek() throws IOException {
        while (entries.isEmpty()) {
            reachedMillis = segmentMillis;
            if (metDamage || !segments.hasNext()) {
                return null;
            }
            try {
                take(segments.next());
            } catch (DamagedBackup e) {
                choice.onDamage().accept(e);
                metDamage = true;
            }
        }
        return entries.element();
    }

    private void take(LogSegment segment) throws DamagedBackup {
        long index = segment.getState().getLast().getIndex() - segment.getEntriesCount();
        if (index > store.end().index()) {
            throw new DamagedBackup("%s lacks the entries after %d"
                    .formatted(point.chain().folder().path(), store.end().index()));
        }
        // A chain's first segment is empty, though entries may be waiting.
        if (segment.getEntriesCount() > 0 && RestorePoint.completeMillis(segment.getState()) != 0) {
            segmentMillis = RestorePoint.completeMillis(segment.getState());
        }
        for (LogSegment.Entry entry : segment.getEntriesList()) {
            if (++index > store.end().index()) {
                entries.add(new LogTail.Entry(new Position(entry.getTerm(), index), entry.getBytes()));
            }
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
