package larkspur.archive;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import larkspur.events.OrderRef;
import larkspur.intake.v1.Erasure;
import larkspur.intake.v1.FileSummary;
import larkspur.spi.Bytes;

/**
 * Tells which files a sweep for erased data need not read. A file holds one range of customers and is named by its bytes, so a sweep
 * reads it only if it has an unknown version, or if a customer in that range has been erased since it was last found clean. See
 * journal/archiving-sealed-orders.md.
 */
final class Summaries {
    private static final int PREFIX_BYTES = 4;

    private final Map<ByteString, FileSummary> byFile = new HashMap<>();

    /** By the first bytes of its customers' keys, the round after which the latest erasure came. */
    private final NavigableMap<ByteString, Long> erasedAfter = new TreeMap<>(Bytes::compare);

    static FileSummary.Builder of(ByteString file, ByteString version, ByteString firstKey, ByteString lastKey) {
        return FileSummary.newBuilder()
                .setFile(file)
                .setVersion(version)
                .setFirstPrefix(prefixOf(firstKey))
                .setLastPrefix(prefixOf(lastKey));
    }

    void add(List<FileSummary> summaries) {
        summaries.forEach(summary -> byFile.put(summary.getFile(), summary));
    }

    /** An erasure that names no order only asks for a sweep. */
    void add(Erasure erasure, long afterRound) {
        if (new OrderRef(erasure.getNewestOrder()).stamp() != 0) {
            erasedAfter.merge(prefixOf(erasure.getNewestOrder()), afterRound, Math::max);
        }
    }

    /** @param versions all that a listing shows of the file */
    boolean showClean(ByteString file, Set<ByteString> versions) {
        FileSummary summary = byFile.get(file);
        return summary != null
                && versions.equals(Set.of(summary.getVersion()))
                && erasedAfter.subMap(summary.getFirstPrefix(), true, summary.getLastPrefix(), true).values().stream()
                        .allMatch(round -> round < summary.getCleanRound());
    }

    private static ByteString prefixOf(ByteString key) {
        return key.substring(0, PREFIX_BYTES);
    }
}
