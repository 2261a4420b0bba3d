package larkspur.storage;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import larkspur.spi.SealedTable;

/**
 * Takes out of the sealed files the rows that some of a store's files delete or erase. A merge of the oldest may then drop its deletes.
 * Such rows are hidden already. So each file is replaced by itself, which needs little room, and a crash at any point changes no row.
 * A file's replacement depends only on the rows that are left, so replicas that prune at different times end with the same files.
 */
final class Pruner {
    private final FileSet set;
    private final Sealing sealing;
    private final List<SortedFile> inputs;
    private final LongConsumer afterRow;
    private final DeletedRanges ranges = new DeletedRanges();
    /** Files with no row left. They go together, since each change writes the list of all runs, but before any room is needed. */
    private final Set<SealedFile> emptied = new HashSet<>();

    private final SealedReads reads;
    private final BlockPool blocks = new BlockPool();
    private final Block block = blocks.take();

    /** @param afterRow hears how many bytes are being written, and may throw to end the work */
    Pruner(FileSet set, Sealing sealing, List<SortedFile> inputs, LongConsumer afterRow) {
        this.set = set;
        this.sealing = sealing;
        this.inputs = inputs;
        this.afterRow = afterRow;
        this.reads = new SealedReads(sealing);
        inputs.forEach(input -> input.ranges.effects().forEach(ranges::add));
    }

    void prune() {
        set.sealed().files().filter(this::isDeleted).forEach(emptied::add);
        dropEmptied();
        sealing.tables().entrySet().stream()
                .filter(table -> !set.sealed().of(table.getKey()).isEmpty())
                .sorted(Map.Entry.comparingByKey())
                .toList()
                .forEach(table -> prune(table.getKey(), table.getValue()));
        dropEmptied();
    }

    private void dropEmptied() {
        if (!emptied.isEmpty()) {
            set.replaceSealed(set.sealed().map(file -> emptied.contains(file) ? Stream.empty() : Stream.of(file)));
            emptied.clear();
        }
    }

    private boolean isDeleted(SealedFile file) {
        Key end = ranges.endOf(file.summary.firstKey());
        return end != null && file.summary.lastKey().isBefore(end);
    }

    private void prune(int table, SealedTable rules) {
        List<SealedRun> runs = set.sealed().of(table);
        List<Walk> walks = runs.stream().map(run -> new Walk(run, rules)).toList();
        long latestMillis =
                runs.stream().mapToLong(run -> run.times.lastMillis()).max().orElseThrow();
        Key start = Key.startOf(table);
        try (MergedFiles rows = new MergedFiles(inputs, start, Key.startOf(table + 1), blocks)) {
            for (boolean more = rows.seek(start); more; more = rows.next()) {
                EffectReader row = rows.row();
                boolean isNew =
                        rules instanceof SealedTable.Listed listed && listed.millisOf(row.keyInTable()) > latestMillis;
                if (!isNew && removes(row, rules)) {
                    Key key = row.toKey();
                    walks.forEach(walk -> walk.remove(key));
                }
                afterRow.accept(0);
            }
        }
        walks.forEach(walk -> walk.passFilesBefore(walk.run.files.size()));
    }

    private static boolean removes(EffectReader row, SealedTable rules) {
        return row.kind() == Effect.Kind.DELETE
                || rules.examine(row.keyInTable(), row.value()).erases();
    }

    /** Goes through one run in the order of its keys. It keeps no keys, since all runs are walked at once, past millions of deletes. */
    private final class Walk {
        private final SealedRun run;
        private final SealedTable rules;
        /** Whether the current file has a row that must go. */
        private boolean hasUnwanted;

        private int current;

        Walk(SealedRun run, SealedTable rules) {
            this.run = run;
            this.rules = rules;
        }

        void remove(Key key) {
            passFilesBefore(run.numberOf(key, key.head()));
            // A look-up decompresses a block, so none is made once the file must be rewritten.
            hasUnwanted = hasUnwanted || reads.find(List.of(run), key, block, true);
        }

        void passFilesBefore(int number) {
            for (; current < number; current++) {
                SealedFile file = run.files.get(current);
                if (hasUnwanted || ranges.overlaps(file.summary.firstKey(), file.summary.lastKey())) {
                    rewrite(file);
                    hasUnwanted = false;
                }
            }
        }

        private void rewrite(SealedFile old) {
            Key from = old.summary.firstKey();
            Key end = Key.startOf(run.table + 1);
            FileCursor rows = new FileCursor(old.open(true), 0, end, blocks);
            RunWriter writer = new RunWriter(set, rules, Long.MAX_VALUE);
            try (writer;
                    MergedFiles newer = new MergedFiles(inputs, from, end, blocks)) {
                boolean hasNewer = hasUnwanted && newer.seek(from);
                for (boolean more = rows.seek(from, from.head(), OptionalLong.empty()); more; more = rows.next()) {
                    EffectReader row = rows.row();
                    while (hasNewer && newer.row().compareTo(row) < 0) {
                        hasNewer = newer.next();
                        afterRow.accept(writer.sizeBytes());
                    }
                    boolean unwanted = hasNewer && newer.row().compareTo(row) == 0 && removes(newer.row(), rules);
                    if (!unwanted && ranges.endOf(row.toKey()) == null) {
                        dropEmptied();
                        writer.add(row, rules.examine(row.keyInTable(), row.value()));
                    }
                    afterRow.accept(writer.sizeBytes());
                }
                List<SealedFile> left = writer.finish();
                if (left.isEmpty()) {
                    emptied.add(old);
                } else {
                    set.replaceSealed(set.sealed().map(file -> file.equals(old) ? left.stream() : Stream.of(file)));
                }
            } finally {
                rows.release();
                set.discard(writer.written());
            }
        }
    }
}
