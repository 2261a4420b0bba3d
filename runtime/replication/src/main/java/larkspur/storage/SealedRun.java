package larkspur.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sealed files of one table and one cut, in the order of their keys. There is at least one, and no two overlap. */
final class SealedRun {
    final List<SealedFile> files;
    /** Whether its files have a filter of prefixes and a {@link MinuteIndex}. If not, they have a filter of whole keys. */
    final boolean listed;

    /** A final run is never merged again. */
    final boolean isFinal;

    final int table;
    final Span times;
    /** Of each file's last key. */
    private final long[] heads;

    SealedRun(List<SealedFile> files, boolean listed, boolean isFinal) {
        this.files = List.copyOf(files);
        this.listed = listed;
        this.isFinal = isFinal;
        this.table = files.getFirst().summary.firstKey().table();
        this.times = files.stream()
                .map(file -> file.summary.times())
                .reduce(Span.EMPTY, (all, one) -> all.with(one.firstMillis(), one.lastMillis()));
        this.heads =
                files.stream().mapToLong(file -> file.summary.lastKey().head()).toArray();
    }

    /** The first file that ends at or after the key, or the number of files. */
    int numberOf(Key key, long head) {
        int low = 0;
        for (int high = heads.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (heads[middle] == head ? files.get(middle).summary.lastKey().isBefore(key) : heads[middle] < head) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The only file that may hold a row with this key and a time in the span. */
    @Nullable
    SealedFile fileOf(Key key, long head, Span span) {
        int number = span.reaches(times) ? numberOf(key, head) : heads.length;
        SealedFile file = number < heads.length ? files.get(number) : null;
        return file != null && span.reaches(file.summary.times()) && !key.isBefore(file.summary.firstKey())
                ? file
                : null;
    }

    /** What its files' filters hold for this key. */
    long hashOf(Key key) {
        int length = key.bytes().length;
        return BloomFilter.hash(key.bytes(), 0, listed ? Math.min(length, Key.PREFIX_BYTES) : length);
    }

    long sizeBytes() {
        return files.stream().mapToLong(file -> file.summary.sizeBytes()).sum();
    }
}
