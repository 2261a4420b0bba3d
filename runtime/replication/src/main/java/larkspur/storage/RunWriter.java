package larkspur.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import larkspur.spi.SealedTable;
import org.jspecify.annotations.Nullable;

/** Writes one table's rows, which come in order, into sealed files. Their bytes depend on nothing but those rows and the size of a file. */
final class RunWriter implements AutoCloseable {
    private final FileSet set;
    private final long fileBytes;
    private final SealedTable.@Nullable Listed listing;
    private final List<SealedFile> written = new ArrayList<>();
    private long writtenBytes;
    private @Nullable Partial partial;

    RunWriter(FileSet set, SealedTable rules, long fileBytes) {
        this.set = set;
        this.fileBytes = fileBytes;
        this.listing = rules instanceof SealedTable.Listed listed ? listed : null;
    }

    void add(EffectReader row, SealedTable.Facts facts) {
        if (partial == null) {
            partial = new Partial(row.toKey());
        }
        partial.add(row, facts);
        if (partial.rowBytes >= fileBytes) {
            endFile();
        }
    }

    /** Makes its files durable, and returns them. They are not yet part of the set. */
    List<SealedFile> finish() {
        if (partial != null) {
            endFile();
        }
        return written;
    }

    /** Those that are whole. */
    List<SealedFile> written() {
        return written;
    }

    boolean isListed() {
        return listing != null;
    }

    long sizeBytes() {
        return writtenBytes + (partial == null ? 0 : partial.writer.sizeBytes());
    }

    private void endFile() {
        SealedFile file = Objects.requireNonNull(partial).finish();
        partial = null;
        written.add(file);
        writtenBytes += file.summary.sizeBytes();
    }

    /** Deletes the file that it has not finished. */
    @Override
    public void close() {
        if (partial != null) {
            partial.writer.close();
            set.disk().delete(partial.path);
        }
    }

    private final class Partial {
        private final String name = set.newName(".partial");
        private final String path = set.folder() + "/" + name;
        private final SortedFileWriter writer = new SortedFileWriter(
                set.disk().open(path), Block.Packing.SMALL, isListed() ? Shape.SEALED_LISTS : Shape.SEALED_KEYS);
        private final MinuteIndex minutes = new MinuteIndex();
        private final Key firstKey;
        private Span times = Span.EMPTY;
        private long rows;
        private long rowBytes;

        Partial(Key firstKey) {
            this.firstKey = firstKey;
        }

        void add(EffectReader row, SealedTable.Facts facts) {
            writer.add(row);
            rows++;
            rowBytes += row.valueEnd - row.effectAt;
            if (listing == null) {
                times = times.with(facts.earliestMillis(), facts.latestMillis());
                return;
            }
            long latest = listing.millisOf(row.keyInTable());
            long earliest = Math.min(latest, facts.earliestMillis());
            times = times.with(earliest, latest);
            minutes.add(row, latest);
            if (earliest != latest) {
                minutes.add(row, earliest);
            }
        }

        SealedFile finish() {
            Key lastKey = writer.lastKey();
            minutes.writeTo(writer);
            writer.finish(true);
            writer.close();
            SealedName content = new SealedName();
            content.read(set.disk(), path, Long.MAX_VALUE);
            SealedFile.Summary summary;
            try (SortedFile file = set.open(name)) {
                summary = new SealedFile.Summary(
                        content.finish(), file.fingerprint, file.sizeBytes, rows, firstKey, lastKey, times);
            }
            return set.adopt(path, summary);
        }
    }
}
