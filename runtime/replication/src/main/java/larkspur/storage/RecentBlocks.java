package larkspur.storage;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of sealed lists that were last read, unpacked. A page whose blocks have been fetched off the loop starts again on it, and
 * would ask for, read, check and unpack each one a second time. Each place has room for one block, so it needs no lock.
 */
final class RecentBlocks {
    /** Far more than the pages that are under way have, and few enough that the collector seldom copies one. */
    private static final int PLACES = 256;

    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(Section section, int number, byte[] rows) {}

    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(PLACES);

    /** Nobody may change the bytes. */
    byte @Nullable [] get(Section section, int number) {
        Entry entry = entries.get(placeOf(section, number));
        return entry != null && entry.section.equals(section) && entry.number == number ? entry.rows : null;
    }

    void put(Section section, int number, byte[] rows) {
        entries.set(placeOf(section, number), new Entry(section, number, rows));
    }

    private static int placeOf(Section section, int number) {
        return Math.floorMod(Long.hashCode(section.place.indexAt()) + number, PLACES);
    }
}
