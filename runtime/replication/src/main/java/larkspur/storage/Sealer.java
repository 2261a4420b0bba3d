package larkspur.storage;

import java.util.ArrayList;
import java.util.List;
import larkspur.spi.SealedTable;
import org.jspecify.annotations.Nullable;

/**
 * Takes the finished rows out of a merge that ends at a cut, and writes a run for each of their tables. A gathering gives a listed table's
 * late rows, whose times belong to earlier final runs, a run of their own. Otherwise nearly every file would hold one, and would be
 * rewritten when that row leaves, days before its neighbours.
 */
final class Sealer implements AutoCloseable {
    private final FileSet set;
    private final Sealing sealing;
    private final boolean gathers;
    /** The runs whose rows the merge must read too. The new runs replace them. */
    final List<SealedRun> taken;

    /** Two for each table, of which the second takes its late rows. */
    private final List<RunWriter> writers = new ArrayList<>();

    private int table = -1;
    private @Nullable SealedTable rules;
    /** Rows of the current table are late up to this time. */
    private long lateThroughMillis;

    Sealer(FileSet set, Sealing sealing, Cut cut) {
        this.set = set;
        this.sealing = sealing;
        this.gathers = cut == Cut.GATHER;
        this.taken = gathers ? set.sealed().ungathered() : List.of();
    }

    /** Returns false if the row is not to be sealed. Rows must come in order. */
    boolean take(EffectReader row) {
        if (row.table() != table) {
            table = row.table();
            rules = sealing.tables().get(table);
            if (rules != null) {
                writers.add(new RunWriter(set, rules, sealing.fileBytes()));
                writers.add(new RunWriter(set, rules, sealing.fileBytes()));
                lateThroughMillis = gathers ? set.sealed().endOfFinalRuns(table) : Long.MIN_VALUE;
            }
        }
        SealedTable.Facts facts = rules == null ? null : rules.examine(row.keyInTable(), row.value());
        if (facts == null || !facts.finished()) {
            return false;
        }
        boolean late = rules instanceof SealedTable.Listed && facts.latestMillis() <= lateThroughMillis;
        writers.get(writers.size() - (late ? 1 : 2)).add(row, facts);
        return true;
    }

    long sizeBytes() {
        long bytes = 0;
        for (RunWriter writer : writers) {
            bytes += writer.sizeBytes();
        }
        return bytes;
    }

    /** Makes the new runs durable. */
    void finish() {
        writers.forEach(RunWriter::finish);
    }

    /** All runs as they will be with the new ones. */
    SealedRuns runs() {
        List<SealedRun> runs = new ArrayList<>();
        for (RunWriter writer : writers) {
            List<SealedFile> files = writer.written();
            if (!files.isEmpty()) {
                runs.add(new SealedRun(files, writer.isListed(), gathers));
            }
        }
        return set.sealed().with(runs, taken);
    }

    /** Deletes what it has written, unless the set has taken that. */
    @Override
    public void close() {
        for (RunWriter writer : writers) {
            writer.close();
            set.discard(writer.written());
        }
    }
}
