package larkspur.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.platform.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The Raft logs of all a node's groups, in one run of segment files. Records gather in memory, and are written
 * as one frame with one fsync. Another thread may do that while the next frame gathers. The oldest segment is recycled once there are
 * enough and checkpoints cover all that it holds.
 *
 * <p>After its {@link Segment} header a frame has a version (1 byte), and then {@link GroupLog}'s records. Ahead of its records, a
 * segment's first frame has the end of the segment before (4), a CRC-32C of that one's frames' checksums (4) and its own file's
 * size (4). A full segment ends with a name of length 0 and the next segment's size (4).
 */
public final class SharedLog implements AutoCloseable {
    static final byte VERSION = 2;

    /** Where earlier releases moved a damaged log. */
    private static final String SET_ASIDE = "log-damaged";

    /** A group's entries are carried forward in one frame, which must fit in the heap. */
    private static final long MOST_CARRIED_BYTES = 64 << 20;

    private static final int FEWEST_SEGMENTS = 3;
    private static final int FIRST_FRAME_BYTES = 1 << 16;

    /** @param groups those that have a record in the frame */
    private record Writing(FrameWrite write, List<GroupLog> groups) {}

    private record Waiting(long frame, Runnable task) {}

    private final Disk disk;
    private final Worker worker;
    private final int segmentBytes;
    private final int keptSegments;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private final Map<String, GroupLog> groups = new TreeMap<>();
    private final List<GroupLog> unsynced = new ArrayList<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private ByteBuffer frame = ByteBuffer.allocate(FIRST_FRAME_BYTES);
    private ByteBuffer previousFrame = ByteBuffer.allocate(FIRST_FRAME_BYTES);
    private @Nullable Writing writing;
    private long syncedFrame;
    private long barrierFrame;
    private final @Nullable Corruption damage;
    private final boolean votesInDoubt;
    private final Set<String> writtenSinceDamage;
    private @Nullable Segment spare;
    private boolean preparingSpare;

    /** The disk had no room for one. Until the next {@link #shrink} none is tried. */
    private boolean sparePutOff;

    private boolean sealed;
    private boolean stretched;
    private boolean squeezed;
    /** The segments before this one are not written to for longer than need be, and their files are not reused. */
    private long retiredBefore;

    private long idleAtFrame;

    /** Recovers the log, or starts one. It cuts off a torn last frame, and keeps what it can of a log that has {@link #damage}. */
    public SharedLog(Disk disk, Worker worker, int segmentBytes, int keptSegments) {
        this.disk = disk;
        this.worker = worker;
        this.segmentBytes = segmentBytes;
        this.keptSegments = keptSegments;
        LogRecovery recovery = new LogRecovery(disk, this::group);
        recovery.run();
        segments.addAll(recovery.segments);
        damage = recovery.damage;
        votesInDoubt = recovery.votesInDoubt;
        writtenSinceDamage = recovery.writtenSinceDamage;
        // A spare may be only partly allocated. In a damaged log, a segment may only look like a spare.
        while (damage == null
                && !segments.isEmpty()
                && segments.getLast().end() == 0
                && segments.getLast().number() != recovery.promisedNumber) {
            Segment empty = segments.removeLast();
            empty.close();
            disk.delete(Segment.path(empty.number()));
        }
        if (segments.isEmpty()) {
            segments.add(Segment.allocate(disk, 1, segmentBytes, () -> {}));
        }
        groups.values().forEach(GroupLog::syncBegun);
        groups.values().forEach(GroupLog::synced);
    }

    /** Writes a new log with its first records, in a folder on which no node runs. */
    public static void create(Disk disk, int segmentBytes, Consumer<SharedLog> records) {
        try (SharedLog log = new SharedLog(disk, new Worker(), segmentBytes, FEWEST_SEGMENTS)) {
            log.begin();
            records.accept(log);
            log.syncAndSeal();
        }
    }

    /** What recovery had to pass over, if anything. A group may then have lost entries, as on an old disk. */
    public Optional<Corruption> damage() {
        return Optional.ofNullable(damage);
    }

    /** Whether that damage may have taken this group's last record. Each segment restates its vote and its last position. */
    public boolean mayLackLastRecordOf(String group) {
        return votesInDoubt && !writtenSinceDamage.contains(group);
    }

    /** Whether it has never been written to. */
    public boolean isBlank() {
        return segments.size() == 1 && current().end() == 0;
    }

    /** Whether a log that is closed has ever been written to. It reads only the start of each segment. */
    public static boolean hasBeenWritten(Disk disk) {
        return Segment.numbers(disk).stream().anyMatch(number -> !Segment.startsBlank(disk, number));
    }

    /** Writes a blank log's first frame, so that from now on a blank one is known to be a lost one. */
    public void begin() {
        startFrame();
        syncAndSeal();
    }

    /**
     * Syncs, and ends the log with a frame that says nothing new. Damage to the last frame passes for a torn write, so call this before a file
     * outside the log comes to depend on a record.
     */
    public void syncAndSeal() {
        sync();
        if (!sealed) {
            startFrame();
            sync();
            sealed = true;
        }
    }

    /** For a store with no other copy, which must not go on as if the damaged log had been empty. */
    public static void requireNoneSetAside(Disk disk) {
        if (!disk.list(SET_ASIDE).isEmpty()) {
            throw new Corruption("A damaged log was moved to " + SET_ASIDE + ", and no peer has a copy."
                    + " Restore the data folder from a backup");
        }
    }

    /** The groups that keep segments from being freed. */
    public List<String> groupsWithEntries() {
        return groupsWithEntriesBefore(Long.MAX_VALUE);
    }

    private List<String> groupsWithEntriesBefore(long segment) {
        return groups.entrySet().stream()
                .filter(group -> group.getValue().oldestSegmentNeeded() < segment)
                .map(Map.Entry::getKey)
                .toList();
    }

    public GroupLog group(String name) {
        return groups.computeIfAbsent(name, _ -> new GroupLog(this, name));
    }

    /** Unlike {@link #group}, it adds no group that every later segment would have to restate. */
    public int termOf(String name) {
        GroupLog group = groups.get(name);
        return group == null ? 0 : group.term();
    }

    /** The number of the last frame that is durable. Frames count from 1 in each process. */
    public long syncedFrame() {
        return syncedFrame;
    }

    /** The number of the frame that has the latest record. */
    public long lastFrame() {
        return syncedFrame + (writing == null ? 0 : 1) + (hasUnwritten() ? 1 : 0);
    }

    /** The number of the frame that has the latest {@linkplain GroupLog#barrier barrier} of any group. */
    public long barrierFrame() {
        return barrierFrame;
    }

    void barrier() {
        barrierFrame = lastFrame();
    }

    /** Whether there are records for a {@link #beginSync}. */
    public boolean hasUnwritten() {
        return frame.position() > 0;
    }

    /** Runs the task once every record so far is durable, which may be at once. It starts no sync. */
    public void whenSynced(Runnable task) {
        if (lastFrame() == syncedFrame) {
            task.run();
        } else {
            waiting.add(new Waiting(lastFrame(), task));
        }
    }

    /** Blocks until every record so far is durable. Free if there are none. */
    public void sync() {
        if (writing != null) {
            finishSync(writing.write);
        }
        if (hasUnwritten()) {
            finishSync(beginSync());
        }
    }

    /** Closes the frame that has gathered. The one before must have finished, so that a crash can tear only the last. */
    public FrameWrite beginSync() {
        if (writing != null) {
            throw new IllegalStateException("The frame before is still being written");
        }
        Segment current = current();
        ByteBuffer closed = frame;
        frame = previousFrame.clear();
        previousFrame = closed;
        sealed = false;
        List<Runnable> steps = new ArrayList<>(List.of(current.append(closed)));
        // With no spare yet the file just grows, which is slower but stalls nothing.
        if (spare != null && (current.end() >= segmentBytes - segmentBytes / 32 || isLeavingRetired())) {
            // A record without a name says that the log goes on, so that the loss of the next segment is noticed.
            ByteBuffer last = ByteBuffer.allocate(2 * Segment.PAGE_BYTES)
                    .position(Segment.HEADER_BYTES)
                    .put(VERSION);
            steps.add(current.append(last.put((byte) 0).putInt(spare.sizeBytes())));
            segments.add(spare);
            spare = null;
        }
        FrameWrite write = new FrameWrite(() -> steps.forEach(Runnable::run));
        writing = new Writing(write, List.copyOf(unsynced));
        unsynced.forEach(GroupLog::syncBegun);
        unsynced.clear();
        return write;
    }

    /** Counts the frame as durable, and first blocks until it is. Does nothing if a {@link #sync} has already seen to that. */
    public void finishSync(FrameWrite write) {
        if (writing == null || !writing.write.equals(write)) {
            return;
        }
        write.complete();
        writing.groups.forEach(GroupLog::synced);
        writing = null;
        syncedFrame++;
        while (!waiting.isEmpty() && waiting.element().frame <= syncedFrame) {
            waiting.remove().task.run();
        }
        if (spare == null
                && !preparingSpare
                && !sparePutOff
                && (current().end() >= segmentBytes / 2 || isLeavingRetired())) {
            prepareSpare(current().number() + 1);
        }
    }

    /**
     * Deletes the segments by which the log has outgrown its size, as far as checkpoints allow. It does not wait to be written
     * to, since a full disk stops the writes.
     *
     * @param isStalled whether no checkpoint can cover more of the named group's entries, as when it has no leader. They are
     *     then written again at the log's end, or they would keep every later segment
     */
    public void shrink(Predicate<String> isStalled) {
        sparePutOff = false;
        if (takenSegments() <= wantedSegments()) {
            return;
        }
        long oldest = segments.getFirst().number();
        groups.forEach((name, group) -> {
            if (group.oldestSegmentNeeded() <= oldest
                    && isStalled.test(name)
                    && group.pinnedBytes() <= Math.min(MOST_CARRIED_BYTES, group.pinnedSegments() * segmentBytes / 2)) {
                group.carryForward();
                previousFrame = ByteBuffer.allocate(FIRST_FRAME_BYTES);
            }
        });

        List<Segment> obsolete = takeCovered(wantedSegments());
        if (!obsolete.isEmpty()) {
            whenSynced(() -> worker.run(() -> delete(obsolete), () -> {}));
        }
    }

    /** Begins to get rid of every byte that has been logged so far. That includes the next segment, which may be an old file. */
    public void retireSegments() {
        retiredBefore = current().number() + 2;
    }

    /** Returns whether the log has moved past the retired segments. An idle one writes an empty frame to do so. */
    public boolean leaveRetiredSegments() {
        if (isLeavingRetired() && !preparingSpare && lastFrame() == idleAtFrame) {
            startFrame();
            sync();
        }
        idleAtFrame = lastFrame();
        return !isLeavingRetired();
    }

    /** Those that have entries there which no checkpoint covers. */
    public List<String> groupsInRetiredSegments() {
        return groupsWithEntriesBefore(retiredBefore);
    }

    public boolean isStretched() {
        return stretched;
    }

    /** Call it once the log has left them, and no group needs them. Files of zeros take their place, so that a sale need not write those. */
    public void deleteRetiredSegments(Runnable then) {
        List<Segment> retired = takeCovered(() -> segments.getFirst().number() < retiredBefore);
        whenSynced(() -> worker.run(() -> delete(retired), () -> {
            then.run();
            addSpares(retired.size());
        }));
    }

    @Override
    public void close() {
        segments.forEach(Segment::close);
        if (spare != null) {
            spare.close();
        }
    }

    Segment current() {
        return segments.getLast();
    }

    /** Starts a record, and returns the buffer that takes its fields. Call it before changing the group. */
    ByteBuffer record(GroupLog group, int fieldBytes) {
        startFrame();
        if (group.enterFrame(lastFrame())) {
            unsynced.add(group);
        }
        int needed = frame.position() + 1 + group.name().length + fieldBytes + Segment.PAGE_BYTES;
        if (needed > frame.capacity()) {
            frame = ByteBuffer.allocate(2 * needed).put(frame.flip());
        }
        return frame.put((byte) group.name().length).put(group.name());
    }

    private void startFrame() {
        if (frame.position() > 0) {
            return;
        }
        frame.position(Segment.HEADER_BYTES).put(VERSION);
        if (current().end() == 0) {
            Optional<Segment> previous = segments.reversed().stream().skip(1).findFirst();
            frame.putInt(previous.map(Segment::end).orElse(0))
                    .putInt(previous.map(Segment::fingerprint).orElse(0))
                    .putInt(current().sizeBytes());
            // A segment restates what its groups need from earlier ones, so an idle group pins none.
            groups.values().forEach(GroupLog::restate);
        }
    }

    /** While stretched it keeps twice as much, and no more, so that a slow peer can't fill the disk. */
    public void stretch(boolean stretch) {
        stretched = stretch;
    }

    /** While squeezed it keeps nothing for peers that are behind, since the rows need the room. */
    public void squeeze(boolean squeeze) {
        squeezed = squeeze;
    }

    /** About what being squeezed would free, once checkpoints have caught up. */
    public long squeezableBytes() {
        return segments.reversed().stream()
                .skip(FEWEST_SEGMENTS)
                .mapToLong(segment -> Math.max(segmentBytes, segment.end()))
                .sum();
    }

    /** What it has yet to take from its disk before it reuses segments. */
    public long unallocatedBytes() {
        return (long) segmentBytes
                * Math.max(
                        0,
                        keptSegments
                                - takenSegments()
                                - disk.list(SpareSegments.FOLDER).size());
    }

    /** See {@link Disk#spareBytes}. */
    public static long spareBytes(Disk disk) {
        return disk.spareBytes(Segment.FOLDER);
    }

    /** The log always keeps two segments, so it goes one beyond the first that is not retired. */
    private boolean isLeavingRetired() {
        return current().number() <= retiredBefore;
    }

    /** One at a time, since the next segment is prepared on the same thread. */
    private void addSpares(int count) {
        if (count > 0 && !squeezed) {
            int wanted = keptSegments - segments.size();
            worker.run(() -> SpareSegments.addOne(disk, segmentBytes, wanted), () -> addSpares(count - 1));
        }
    }

    private void prepareSpare(long number) {
        preparingSpare = true;
        List<Segment> obsolete = takeCovered(wantedSegments() - 1);
        boolean reusable = !obsolete.isEmpty() && obsolete.getLast().number() >= retiredBefore;
        whenSynced(() -> worker.call(() -> recycle(obsolete, reusable, number), segment -> {
            spare = segment.orElse(null);
            sparePutOff = segment.isEmpty();
            preparingSpare = false;
        }));
    }

    /** Its size on the disk, in segments. */
    private int takenSegments() {
        return segments.stream()
                .mapToInt(segment -> inSegments(segment.sizeBytes()))
                .sum();
    }

    /** What has been written to the full segments from that one on, in segments. */
    long filledSince(long number) {
        return segments.reversed().stream()
                .skip(1)
                .takeWhile(segment -> segment.number() >= number)
                .mapToLong(segment -> inSegments(segment.end()))
                .sum();
    }

    /** A segment grows with a large frame or a late spare, or is left from a larger log. It then counts as several. */
    private int inSegments(int bytes) {
        // Its last frame is padded to a page.
        return Math.max(1, Math.round((float) (bytes - Segment.PAGE_BYTES) / segmentBytes));
    }

    private int wantedSegments() {
        if (squeezed) {
            return FEWEST_SEGMENTS;
        }
        return stretched ? 2 * keptSegments : keptSegments;
    }

    /**
     * Takes the oldest segments out of the log, until so many are left or one is still needed. Their files must stay until the record
     * that let them go, such as a reset, is durable.
     */
    private List<Segment> takeCovered(int left) {
        return takeCovered(() -> takenSegments() > left);
    }

    private List<Segment> takeCovered(BooleanSupplier goOn) {
        List<Segment> obsolete = new ArrayList<>();
        while (segments.size() >= FEWEST_SEGMENTS && goOn.getAsBoolean() && isCovered(segments.getFirst())) {
            Segment oldest = segments.removeFirst();
            groups.values().forEach(group -> group.forget(oldest));
            obsolete.add(oldest);
        }
        return obsolete;
    }

    private boolean isCovered(Segment segment) {
        return groups.values().stream().allMatch(group -> group.oldestSegmentNeeded() > segment.number());
    }

    private Optional<Segment> allocate(long number) {
        try {
            return Optional.of(Segment.allocate(disk, number, segmentBytes, new Pace()::stride));
        } catch (DiskFull _) {
            disk.delete(Segment.path(number));
            return Optional.empty();
        }
    }

    private Optional<Segment> recycle(List<Segment> obsolete, boolean reusable, long number) {
        if (!reusable || inSegments(obsolete.getLast().sizeBytes()) > 1) {
            delete(obsolete);
            return allocate(number);
        }
        Segment reused = obsolete.removeLast();
        delete(obsolete);
        reused.close();
        disk.rename(Segment.path(reused.number()), Segment.path(number));
        return Optional.of(new Segment(disk, number));
    }

    /** Goes from the oldest on, so that a crash leaves no gap. */
    private void delete(List<Segment> obsolete) {
        for (Segment segment : obsolete) {
            segment.close();
            disk.delete(Segment.path(segment.number()));
        }
    }
}
