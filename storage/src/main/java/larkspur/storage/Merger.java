package larkspur.storage;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/** Merges one database's files, on a thread that the node's databases share. */
final class Merger {
    /** With this many files, reads have slowed enough that checkpoints wait for the merges. Two sales leave fewer than 20. */
    private static final int MOST_FILES = 64;

    /** Merges get one of these. A sale needs about a hundredth of a core for them, and nothing waits for one. */
    private static final int PARTS_OF_A_CORE = 6;

    private static final Key LEAST_KEY = new Key(new byte[1]);

    private final FileSet files;
    private final Executor thread;
    private final Runnable onDamage;
    private final AtomicBoolean asked = new AtomicBoolean();
    private volatile boolean stopped;
    private volatile @Nullable StorageFailure failure;

    Merger(FileSet files, Executor thread, Runnable onDamage) {
        this.files = files;
        this.thread = thread;
        this.onDamage = onDamage;
    }

    void consider() {
        if (MergePolicy.due(files.files()) > 0 && asked.compareAndSet(false, true)) {
            thread.execute(this::mergeIfDue);
        }
    }

    /** Waits if merges have fallen far behind, and throws what the last one failed with. */
    void keepUp() {
        if (files.files().size() >= MOST_FILES) {
            CompletableFuture.runAsync(this::mergeIfDue, thread).join();
        }
        StorageFailure found = failure;
        if (found != null) {
            throw found;
        }
    }

    /** Ends any merge, so that the files can be closed. Returns false if it had been stopped before. */
    boolean stop() {
        boolean wasRunning = !stopped;
        stopped = true;
        synchronized (this) {
            return wasRunning;
        }
    }

    private synchronized void mergeIfDue() {
        asked.set(false);
        if (stopped || failure != null) {
            return;
        }
        List<SortedFile> all = files.files();
        List<SortedFile> inputs = all.subList(0, MergePolicy.due(all));
        if (inputs.isEmpty()) {
            return;
        }
        boolean oldest = inputs.size() == all.size();
        try {
            files.replace(inputs, files.write(oldest, writer -> merge(inputs, oldest, writer)));
        } catch (CancellationException _) {
            // The inputs stay as they were.
        } catch (Corruption damage) {
            failure = damage;
            onDamage.run();
        } catch (StorageFailure found) {
            failure = found;
        } catch (RuntimeException bug) {
            failure = new StorageFailure("Could not merge files", bug);
        }
    }

    private void merge(List<SortedFile> inputs, boolean oldest, SortedFileWriter writer) {
        if (!oldest) {
            for (SortedFile input : inputs) {
                input.ranges.effects().forEach(writer::add);
                writer.countHidden(input.hiddenRows);
            }
        }
        Pace pace = new Pace(PARTS_OF_A_CORE);
        try (MergedFiles rows = new MergedFiles(inputs, LEAST_KEY, null, new BlockPool())) {
            for (boolean more = rows.seek(LEAST_KEY); more; more = rows.next()) {
                if (stopped) {
                    throw new CancellationException();
                }
                if (!oldest || rows.row().kind() != Effect.Kind.DELETE) {
                    writer.add(rows.row());
                }
                pace.step();
            }
        }
    }
}
