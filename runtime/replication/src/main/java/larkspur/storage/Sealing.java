package larkspur.storage;

import java.util.Map;
import larkspur.spi.SealedTable;

/**
 * Which tables an engine seals, and in what sizes. See journal/sealed-files.md.
 *
 * @param tables by the first byte of their keys
 * @param cutBytes how much of those tables is checkpointed between two cuts
 * @param runsToGather how many cuts' runs make a final one
 * @param fileBytes how many bytes of rows a sealed file takes, before they are compressed
 */
public record Sealing(Map<Integer, SealedTable> tables, long cutBytes, int runsToGather, int fileBytes) {
    /** Such an engine reads sealed files, and leaves them as they are. */
    public static final Sealing NONE = of(Map.of(), Long.MAX_VALUE);

    /** About an hour of a shard's normal load. A replica that has been away copies up to this much that it did not miss. */
    public static final long USUAL_CUT_BYTES = 96 << 20;

    /** Then a final run holds about a day. A page of orders reads one block from each run that it reaches. */
    private static final int USUAL_RUNS_TO_GATHER = 24;

    /** An erasure rewrites whole files, while each open file costs a descriptor. */
    private static final int FILES_IN_A_CUT = 6;

    /** A file costs four syncs and a round trip in a repair, however small it is. Only cuts that have been scaled down come near this. */
    private static final int LEAST_FILE_BYTES = 128 << 10;

    public Sealing {
        tables = Map.copyOf(tables);
    }

    /** With the other sizes in their usual proportions. */
    public static Sealing of(Map<Integer, SealedTable> tables, long cutBytes) {
        return new Sealing(
                tables,
                cutBytes,
                USUAL_RUNS_TO_GATHER,
                Math.clamp(cutBytes / FILES_IN_A_CUT, LEAST_FILE_BYTES, Integer.MAX_VALUE));
    }

    /** The bytes of the file's blocks that belong to these tables. */
    long bytesIn(SortedFile file) {
        long bytes = 0;
        for (Section section : file.sections) {
            bytes += tables.containsKey(section.table) ? section.place.indexAt() - section.place.blocksAt() : 0;
        }
        return bytes;
    }
}
