package larkspur.storage;

import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * Rows in order, which never change: {@link Section}s, a directory, and the directory's length. The directory holds a version,
 * two counts of the older rows that the file replaces, the sections' places, and the deleted ranges. Any thread may read.
 */
final class SortedFile implements AutoCloseable {
    static final byte VERSION = 1;

    /** That of a file of a terabyte is smaller. */
    private static final int MOST_DIRECTORY_BYTES = 64 << 20;

    private static final int CACHE_LINE_BYTES = 64;

    final String name;
    final long sizeBytes;
    final long rows;
    /** Its rows that are deletes or may overwrite. */
    final long replacingRows;
    /** About how many older rows lie in its deleted ranges. */
    final long hiddenRows;

    final DeletedRanges ranges = new DeletedRanges();
    final Section[] sections;

    private final String path;
    private final Disk.File file;
    private final java.lang.foreign.Arena memory = java.lang.foreign.Arena.ofShared();
    /** Of each section's first key. */
    private final long[] heads;

    /** Reads all the indexes, and throws {@link Corruption} if one is damaged. The file must exist. */
    SortedFile(Disk disk, String folder, String name) {
        this.name = name;
        this.path = folder + "/" + name;
        this.file = disk.open(path);
        try {
            sizeBytes = file.size();
            ByteBuffer directory = readDirectory();
            Versions.require("sorted file", directory.get(), VERSION);
            replacingRows = directory.getLong();
            hiddenRows = directory.getLong();
            sections = new Section[directory.getInt()];
            Arrays.setAll(sections, _ -> readSection(Section.Place.read(directory)));
            Effects.decode(ByteString.copyFrom(directory)).forEach(ranges::add);
        } catch (StorageFailure failure) {
            close();
            throw failure;
        }
        heads = Arrays.stream(sections)
                .mapToLong(section -> section.place.firstKey().head())
                .toArray();
        rows = Arrays.stream(sections)
                .mapToLong(section -> section.place.rows())
                .sum();
    }

    private ByteBuffer readDirectory() {
        long end = sizeBytes - Integer.BYTES;
        int length =
                end < 0 ? 0 : ByteBuffer.wrap(file.read(end, Integer.BYTES)).getInt();
        // The length has no checksum, so a damaged one must not be able to fill the heap.
        if (length <= 0 || length > Math.min(end, MOST_DIRECTORY_BYTES)) {
            throw new Corruption("The end of " + path + " is damaged");
        }
        return Sealed.read(file, end - length, length, path);
    }

    private Section readSection(Section.Place place) {
        ByteBuffer index = Sealed.read(file, place.indexAt(), place.indexBytes(), path);
        return new Section(
                place, memory.allocate(index.remaining(), CACHE_LINE_BYTES).copyFrom(MemorySegment.ofBuffer(index)));
    }

    /** The last section that starts at or before the key, or -1. */
    int sectionOf(Key key, long head) {
        int low = -1;
        for (int high = sections.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (heads[middle] == head ? !key.isBefore(sections[middle].place.firstKey()) : heads[middle] < head) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Whether there is such a section, and it may start before the bound. */
    boolean hasSectionBefore(int number, @Nullable Key bound) {
        return number < heads.length && (bound == null || heads[number] <= bound.head());
    }

    /** Returns whether the file has a row or a delete under the key. If so, the block is at it. */
    boolean find(Key key, long head, long hash, Block block) {
        int number = sectionOf(key, head);
        if (number < 0 || sections[number].table != key.table() || !sections[number].mayHold(hash)) {
            return false;
        }
        load(sections[number], sections[number].blockOf(key), block);
        while (block.row.nextWithoutHash()) {
            int order = block.row.compareTo(key);
            if (order >= 0) {
                return order == 0;
            }
        }
        return false;
    }

    void load(Section section, int number, Block into) {
        into.load(file, section.startOf(number), section.lengthOf(number), path);
    }

    /** An estimate from the index. */
    long rowsBetween(Key from, Key to) {
        long count = 0;
        for (int number = Math.max(0, sectionOf(from, from.head())); number <= sectionOf(to, to.head()); number++) {
            Section section = sections[number];
            if (section.table == from.table()) {
                long blocks = (long) section.blockOf(to) - section.blockOf(from);
                count += blocks * section.place.rows() / section.place.blocks();
            }
        }
        return count;
    }

    void verify() {
        Block block = new BlockPool().take();
        for (Section section : sections) {
            for (int number = 0; number < section.place.blocks(); number++) {
                load(section, number, block);
            }
        }
    }

    @Override
    public void close() {
        memory.close();
        file.close();
    }
}
