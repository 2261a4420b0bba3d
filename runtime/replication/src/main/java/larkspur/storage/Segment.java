package larkspur.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;

/**
 * One file of the shared log: a run of frames, each starting on a sector. A frame's header holds a checksum, its length, and
 * the segment's number, which tells it from what a recycled file held before.
 *
 * <p>The header is a CRC-32C of the rest (4 bytes), the length (4) and the number (8), all big-endian. {@link SharedLog} fills the frame.
 */
final class Segment {
    static final String FOLDER = "log";
    static final String SUFFIX = ".log";
    static final int HEADER_BYTES = 16;
    static final int SECTOR_BYTES = 512;
    static final int PAGE_BYTES = 4096;

    private static final byte[] ZEROS = new byte[PAGE_BYTES];
    private static final int LENGTH_AT = 4;
    private static final int NUMBER_AT = 8;
    private static final int ZEROING_BYTES = 256 << 10;

    /** More than this is no bad sector but a disk that fails as a whole, perhaps only for now, and perhaps under every node. */
    private static final int MOST_UNREADABLE_PAGES = 4;

    private final long number;
    private final Disk.File file;
    private int end;
    private final CRC32C frames = new CRC32C();

    Segment(Disk disk, long number) {
        this.number = number;
        this.file = disk.open(path(number));
    }

    static String path(long number) {
        return FOLDER + "/" + String.valueOf(number + 1_000_000_000_000L).substring(1) + SUFFIX;
    }

    /** Those of the segments on the disk, in order. */
    static List<Long> numbers(Disk disk) {
        return disk.list(FOLDER).stream()
                .filter(name -> name.matches("\\d{12}\\" + SUFFIX))
                .map(name -> Long.parseLong(name.replace(SUFFIX, "")))
                .toList();
    }

    /** One that can't be read may hold anything. */
    static boolean startsBlank(Disk disk, long number) {
        try (Disk.File file = disk.open(path(number))) {
            int length = (int) Math.min(HEADER_BYTES, file.size());
            return Arrays.equals(file.read(0, length), new byte[length]);
        } catch (Corruption _) {
            return false;
        }
    }

    /** A file that has been written whole, so that later syncs have no block to allocate and no size to record. */
    static Segment allocate(Disk disk, long number, int sizeBytes, Runnable betweenPieces) {
        boolean ready = SpareSegments.take(disk, number);
        Segment segment = new Segment(disk, number);
        try {
            fillWithZeros(segment.file, ready ? 0 : sizeBytes, () -> {
                // In small pieces, so that a commit's sync never queues behind much.
                segment.file.sync();
                betweenPieces.run();
            });
        } catch (DiskFull full) {
            segment.close();
            throw full;
        }
        return segment;
    }

    static void fillWithZeros(Disk.File file, int sizeBytes, Runnable afterPiece) {
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(sizeBytes, ZEROING_BYTES));
        for (int offset = 0; offset < sizeBytes; offset += zeros.capacity()) {
            file.write(offset, zeros.clear().limit(Math.min(zeros.capacity(), sizeBytes - offset)));
            afterPiece.run();
        }
    }

    long number() {
        return number;
    }

    /** Where the next frame goes. */
    int end() {
        return end;
    }

    /** A checksum of its frames' checksums, by which the next segment knows it from another of its number. */
    int fingerprint() {
        return (int) frames.getValue();
    }

    int sizeBytes() {
        return Math.toIntExact(file.size());
    }

    /**
     * Gives the buffer, up to its position, the next place in the file. It must start with room for the header, and have a page to spare.
     *
     * @return what writes and syncs it, on any thread
     */
    Runnable append(ByteBuffer frame) {
        int length = frame.position();
        frame.putInt(LENGTH_AT, length).putLong(NUMBER_AT, number);
        frame.putInt(0, checksum(frame, 0, length));
        frames.update(frame.slice(0, Integer.BYTES));
        // The kernel reads a page that is not cached before it writes only a part of it.
        frame.put(ZEROS, 0, Math.floorMod(-(end + length), PAGE_BYTES));
        int offset = end;
        end = Math.addExact(end, padded(length));
        return () -> {
            file.write(offset, frame.flip());
            file.sync();
        };
    }

    byte[] read(int offset, int length) {
        return file.read(offset, length);
    }

    /**
     * Visits each frame's body, as a buffer whose positions are offsets in the file. A frame is synced before the next is
     * written, so only the last can be torn: a bad frame with a good one after it is damage, which it reports and passes over.
     */
    void recover(Consumer<ByteBuffer> visitor, Consumer<Corruption> onDamage) {
        Map<Integer, Corruption> unreadable = new HashMap<>();
        ByteBuffer bytes = readWhatCanBeRead(unreadable);
        ByteBuffer last = bytes.duplicate().limit(0);
        for (int offset = 0; offset < bytes.limit(); ) {
            int length = frameLength(bytes, offset);
            if (length == 0) {
                offset += SECTOR_BYTES;
                continue;
            }
            if (offset > end) {
                onDamage.accept(damagedAt(end));
                end = offset;
            }
            last.limit(end + length).position(end);
            visitor.accept(bytes.duplicate().position(end + HEADER_BYTES).limit(end + length));
            frames.update(bytes.slice(end, Integer.BYTES));
            end += padded(length);
            offset = end;
        }
        // A crash leaves no sector unreadable, so if the next frame starts or goes on in one, it was not merely torn.
        int claimed = Math.max(1, claimedLength(bytes, end));
        unreadable.entrySet().stream()
                .filter(page -> page.getKey() + PAGE_BYTES > end && page.getKey() - end < claimed)
                .findAny()
                .ifPresent(page -> onDamage.accept(page.getValue()));
        // After a crash that left the power on, the last frame may have been read from the kernel's cache. If its
        // sync had failed, Linux holds it there as if it were written, and a sync alone would skip it.
        file.write(last.position(), last);
        file.sync();
    }

    /** Pages that fail to read are left as zeros, and noted by their offsets. */
    private ByteBuffer readWhatCanBeRead(Map<Integer, Corruption> unreadable) {
        int size = sizeBytes();
        try {
            return ByteBuffer.wrap(file.read(0, size));
        } catch (Corruption _) {
            ByteBuffer bytes = ByteBuffer.allocate(size);
            for (int offset = 0; offset < size; offset += PAGE_BYTES) {
                try {
                    bytes.put(offset, file.read(offset, Math.min(PAGE_BYTES, size - offset)));
                } catch (Corruption damage) {
                    unreadable.put(offset, damage);
                    if (unreadable.size() > MOST_UNREADABLE_PAGES) {
                        throw new StorageFailure(
                                "Much of " + path(number)
                                        + " can't be read, and nothing has been deleted. Mend the disk"
                                        + " and start again. If that can't be done and the peers are ready, use an empty folder",
                                damage);
                    }
                }
            }
            return bytes;
        }
    }

    Corruption damagedAt(int offset) {
        return new Corruption("The log is damaged at byte " + offset + " of " + path(number));
    }

    void close() {
        file.close();
    }

    /** Zero if no whole frame of this segment starts here. */
    private int frameLength(ByteBuffer bytes, int offset) {
        int length = claimedLength(bytes, offset);
        boolean fits = length > HEADER_BYTES && length <= bytes.limit() - offset;
        return fits && bytes.getInt(offset) == checksum(bytes, offset, length) ? length : 0;
    }

    /** Zero if no header of this segment starts here. */
    private int claimedLength(ByteBuffer bytes, int offset) {
        boolean starts = bytes.limit() - offset >= HEADER_BYTES && bytes.getLong(offset + NUMBER_AT) == number;
        return starts ? bytes.getInt(offset + LENGTH_AT) : 0;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Both callers' buffers span a whole array.
    private static int checksum(ByteBuffer bytes, int offset, int length) {
        return Checksum.of(bytes.array(), offset + LENGTH_AT, length - LENGTH_AT);
    }

    private static int padded(int length) {
        return Math.ceilDiv(length, SECTOR_BYTES) * SECTOR_BYTES;
    }
}
