package larkspur.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * One group's part of the shared log: its term, its vote, and the entries after its base. Changes are durable at the next sync.
 *
 * <p>A record is the length of the group's name (1 byte), the name, a kind (1) and that kind's fields:
 *
 * <ol>
 *   <li>A vote: term (4), and the node voted for or -1 (4). {@link Epochs} and {@link LogId} store their numbers as votes, under the
 *       names {@code STORE@NODE} and {@code @id}.
 *   <li>An entry: term (4), index (8), the previous entry's term (4), commit index (8), length (4) and bytes. It replaces any entries
 *       from its index on.
 *   <li>A reset: term (4) and index (8) of the snapshot that replaces the log. Earlier releases also wrote these under the name
 *       {@code STORE@commit}, which nothing reads.
 *   <li>A head: term (4) and index (8) of the last entry, and the commit index (8). It drops any later entries. Each segment starts
 *       with a vote and a head for every group.
 * </ol>
 */
public final class GroupLog {
    public static final int NO_VOTE = -1;

    /** Bounds the heap that handles take when entries are small. */
    private static final int MOST_KEPT_ENTRIES = 100_000;

    private static final int LONGEST_NAME_BYTES = 255;
    private static final int LARGEST_FIELDS_BYTES = 29;
    private static final byte VOTE = 1;
    private static final byte ENTRY = 2;
    private static final byte RESET = 3;
    private static final byte HEAD = 4;

    /** A replica that is slow to apply reads older entries back from the file. In a sale this is many seconds of one group's. */
    private static final int MOST_BYTES_IN_HEAP = 2 << 20;

    /** Where an entry is on disk, and its bytes for as long as they are likely to be wanted. */
    private static final class Handle {
        final int term;
        final Segment segment;
        final int offset;
        final int length;
        final int checksum;

        @Nullable
        ByteString bytes;

        @SuppressWarnings("ByteBufferBackingArray") // Frames span a whole array.
        Handle(int term, Segment segment, int frameOffset, ByteBuffer frame, int length) {
            this.term = term;
            this.segment = segment;
            this.offset = frameOffset + frame.position() - length;
            this.length = length;
            this.checksum = Checksum.of(frame.array(), frame.position() - length, length);
        }
    }

    private final SharedLog shared;
    private final byte[] name;
    private final List<Handle> entries = new ArrayList<>();
    private Position base = Position.START;
    private int term;
    private int votedFor = NO_VOTE;
    private long knownCommitted;
    private long syncedIndex;
    /** What the synced index will be once the frame that is being written is durable. */
    private long syncingIndex;

    private long releasedIndex;
    private long bytesInHeap;
    private long appendedBytes;
    private long checkpointIndex;
    private long lastFrame;
    private Runnable onSynced = () -> {};

    GroupLog(SharedLog shared, String name) {
        this.shared = shared;
        this.name = name.getBytes(UTF_8);
        if (this.name.length > LONGEST_NAME_BYTES) {
            throw new IllegalArgumentException("The store name " + name + " is too long");
        }
    }

    public int term() {
        return term;
    }

    public int votedFor() {
        return votedFor;
    }

    /** The entry before the first that can be read. */
    public Position base() {
        return base;
    }

    public long lastIndex() {
        return base.index() + entries.size();
    }

    /** A running total. */
    public long appendedBytes() {
        return appendedBytes;
    }

    public Position last() {
        return positionOf(lastIndex());
    }

    public Position positionOf(long index) {
        return index == base.index() ? base : new Position(handle(index).term, index);
    }

    /** Whether the entry is here, or is the base. */
    public boolean holds(Position entry) {
        return entry.index() >= base.index()
                && entry.index() <= lastIndex()
                && positionOf(entry.index()).equals(entry);
    }

    public long syncedIndex() {
        return syncedIndex;
    }

    /** Sets what runs each time that a frame with records of this group has become durable. It must not use the log. */
    public void onSynced(Runnable listener) {
        onSynced = listener;
    }

    /** The number of the frame that has this group's latest record. */
    public long lastFrame() {
        return lastFrame;
    }

    /** Marks the records so far as ones that must be durable before the node sends anything more. Every vote is such a record. */
    public void barrier() {
        shared.barrier();
    }

    /** What was known to be committed when the last entry, head or checkpoint was written. */
    public long knownCommitted() {
        return knownCommitted;
    }

    public void vote(int newTerm, int node) {
        record(VOTE, 0).putInt(newTerm).putInt(node);
        term = newTerm;
        votedFor = node;
        barrier();
    }

    /** Appends an entry, in place of any at or after its index. */
    public void append(Position entry, ByteString bytes, long commitIndex) {
        ByteBuffer frame = put(record(ENTRY, bytes.size()), entry)
                .putInt(positionOf(entry.index() - 1).term())
                .putLong(commitIndex)
                .putInt(bytes.size());
        bytes.copyTo(frame);
        Segment segment = shared.current();
        Handle handle = new Handle(entry.term(), segment, segment.end(), frame, bytes.size());
        handle.bytes = bytes;
        appendedBytes += bytes.size();
        bytesInHeap += bytes.size();
        add(entry.index(), handle, commitIndex);
    }

    /** Drops the entries after this index, none of which may be committed. */
    public void truncateAfter(long index) {
        if (index < lastIndex()) {
            put(record(HEAD, 0), positionOf(index)).putLong(knownCommitted);
            dropFrom(index + 1);
        }
    }

    /** Records a commit that the next start must know of, even if no entry follows. */
    public void recordCommitted(long index) {
        knownCommitted = index;
        put(record(HEAD, 0), last()).putLong(index);
    }

    /** Records that the last entry is committed if a start finds it. It does not change {@link #knownCommitted}. */
    public void recordCommittedOnceStored() {
        put(record(HEAD, 0), last()).putLong(lastIndex());
    }

    /** Drops every entry, and goes on after a snapshot. */
    public void reset(Position snapshot) {
        put(record(RESET, 0), snapshot);
        startAfter(snapshot);
        knownCommitted = snapshot.index();
    }

    public ByteString read(long index) {
        Handle handle = handle(index);
        if (handle.bytes != null) {
            return handle.bytes;
        }
        byte[] bytes = handle.segment.read(handle.offset, handle.length);
        if (Checksum.of(bytes) != handle.checksum) {
            throw handle.segment.damagedAt(handle.offset);
        }
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Lets go of the bytes of the synced entries up to this one, and of later ones if they are large. All can still be read. */
    public void release(long index) {
        releasedIndex = Math.max(releasedIndex, base.index());
        while (releasedIndex < syncedIndex && (releasedIndex < index || bytesInHeap > MOST_BYTES_IN_HEAP)) {
            letGo(handle(++releasedIndex));
        }
    }

    /** Forgets the first entry after this index that is over the size, and all that follow. The next append replaces them on disk. */
    public void dropOversized(long after, int mostBytes) {
        for (long index = after + 1; index <= lastIndex(); index++) {
            if (handle(index).length > mostBytes) {
                dropFrom(index);
            }
        }
    }

    /** Allows the entries up to a durable checkpoint to go. They stay while there is room, for peers that are behind. */
    public void checkpointed(long index) {
        checkpointIndex = index;
        knownCommitted = Math.max(knownCommitted, Math.min(index, lastIndex()));
        trim(Math.min(index, lastIndex() - MOST_KEPT_ENTRIES));
    }

    /** The size of the entries that it still holds, up to this one. */
    public long bytesUpTo(long index) {
        return bytesOf(base.index() + 1, Math.min(index, lastIndex()));
    }

    public long checkpointIndex() {
        return checkpointIndex;
    }

    /** How many full segments only a new checkpoint of this group can free. */
    public long pinnedSegments() {
        return shared.filledSince(oldestSegmentNeeded());
    }

    /** The size of the entries that no checkpoint covers. */
    public long pinnedBytes() {
        return bytesOf(firstPinned(), lastIndex());
    }

    private long bytesOf(long first, long last) {
        return LongStream.rangeClosed(first, last)
                .map(index -> handle(index).length)
                .sum();
    }

    /** Appends those entries again, unchanged, and syncs them as one frame. */
    void carryForward() {
        Map<Position, ByteString> pinned = new LinkedHashMap<>();
        for (long index = firstPinned(); index <= lastIndex(); index++) {
            pinned.put(positionOf(index), read(index));
        }
        pinned.forEach((entry, bytes) -> append(entry, bytes, knownCommitted));
        shared.sync();
        release(lastIndex());
    }

    private long firstPinned() {
        return Math.max(checkpointIndex, base.index()) + 1;
    }

    byte[] name() {
        return name;
    }

    /** Returns whether this is news. */
    boolean enterFrame(long frame) {
        boolean isNew = lastFrame != frame;
        lastFrame = frame;
        return isNew;
    }

    void syncBegun() {
        syncingIndex = lastIndex();
    }

    void synced() {
        syncedIndex = syncingIndex;
        onSynced.run();
    }

    long oldestSegmentNeeded() {
        long first = firstPinned();
        return first > lastIndex() ? Long.MAX_VALUE : handle(first).segment.number();
    }

    void forget(Segment oldest) {
        long index = base.index();
        while (index < lastIndex() && handle(index + 1).segment.number() <= oldest.number()) {
            index++;
        }
        trim(index);
    }

    void restate() {
        record(VOTE, 0).putInt(term).putInt(votedFor);
        put(record(HEAD, 0), last()).putLong(knownCommitted);
    }

    /**
     * Reads one record. The buffer's positions are offsets in the segment.
     *
     * @return false if records that should have come before it are missing. The group's log then starts again from this one
     */
    boolean recover(ByteBuffer record, Segment segment, int version) {
        byte kind = record.get();
        if (kind == VOTE) {
            term = record.getInt();
            votedFor = record.getInt();
            return true;
        }
        Position position = new Position(record.getInt(), record.getLong());
        switch (kind) {
            case ENTRY -> {
                return recoverEntry(position, record, segment);
            }
            case RESET -> {
                startAfter(position);
                knownCommitted = position.index();
            }
            case HEAD -> {
                endAt(position);
                knownCommitted = Math.max(knownCommitted, version == 1 ? 0 : record.getLong());
            }
            default -> throw new StorageFailure("The log holds a record of the unknown kind " + kind);
        }
        return true;
    }

    private boolean recoverEntry(Position entry, ByteBuffer record, Segment segment) {
        Position previous = new Position(record.getInt(), entry.index() - 1);
        long commitIndex = record.getLong();
        int length = record.getInt();
        // It may have replaced entries in a segment that has since been recycled.
        boolean follows = holds(previous) || previous.index() < base.index();
        endAt(previous);
        record.position(record.position() + length);
        add(entry.index(), new Handle(entry.term(), segment, 0, record, length), Math.min(commitIndex, entry.index()));
        return follows;
    }

    /** Makes this the last entry of what has been recovered. If it is not among that, nothing recovered leads up to it. */
    private void endAt(Position last) {
        if (holds(last)) {
            dropFrom(last.index() + 1);
            knownCommitted = Math.min(knownCommitted, last.index());
        } else {
            startAfter(last);
            knownCommitted = 0;
        }
    }

    private ByteBuffer record(byte kind, int payloadBytes) {
        return shared.record(this, LARGEST_FIELDS_BYTES + payloadBytes).put(kind);
    }

    private static ByteBuffer put(ByteBuffer frame, Position position) {
        return frame.putInt(position.term()).putLong(position.index());
    }

    private void add(long index, Handle handle, long commitIndex) {
        dropFrom(index);
        entries.add(handle);
        knownCommitted = Math.max(knownCommitted, commitIndex);
    }

    private void dropFrom(long index) {
        while (lastIndex() >= index) {
            letGo(entries.removeLast());
        }
        syncedIndex = Math.min(syncedIndex, index - 1);
        syncingIndex = Math.min(syncingIndex, index - 1);
        releasedIndex = Math.min(releasedIndex, index - 1);
    }

    private void letGo(Handle handle) {
        bytesInHeap -= handle.bytes == null ? 0 : handle.length;
        handle.bytes = null;
    }

    private void startAfter(Position position) {
        entries.clear();
        bytesInHeap = 0;
        base = position;
        syncedIndex = position.index();
        syncingIndex = position.index();
        releasedIndex = position.index();
    }

    private void trim(long index) {
        if (index > base.index()) {
            Position newBase = positionOf(index);
            List<Handle> trimmed = entries.subList(0, (int) (index - base.index()));
            trimmed.forEach(this::letGo);
            trimmed.clear();
            base = newBase;
        }
    }

    private Handle handle(long index) {
        return entries.get(Math.toIntExact(index - base.index() - 1));
    }
}
