package larkspur.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import larkspur.archive.Finder.Found;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.OrderSearch;
import larkspur.platform.Loop;

/** Looks orders up for the loop. However slow the object store is, it answers in time and keeps few lookups waiting. */
final class Reader {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    /** A client's try ends at 5 s, and the orders on the nodes must reach it before then. */
    private static final Duration PATIENCE_WITH_ORDERS_IN_HAND = Duration.ofSeconds(3);
    /** Then a list ends with what it has, which also frees its thread for other customers. */
    private static final Duration HURRY_AFTER = Duration.ofSeconds(2);

    private static final int MOST_WAITING = 2048;

    private interface Reading<T> {
        T run(BooleanSupplier hurried) throws IOException;
    }

    private final Loop loop;
    private final IntUnaryOperator folderOf;
    private final Finder finder;
    private final StoreWorker archiveWorker;
    private int waiting;

    Reader(Loop loop, IntUnaryOperator folderOf, Finder finder, StoreWorker archiveWorker) {
        this.folderOf = folderOf;
        this.loop = loop;
        this.finder = finder;
        this.archiveWorker = archiveWorker;
    }

    /**
     * Calls back once, perhaps at once, with as much as the archive could say.
     *
     * @param needed whether the caller has nothing to show without the archive, and so waits for as long as it may
     */
    void find(int shard, Lookup lookup, boolean needed, Consumer<Found> then) {
        int folder = folderOf.applyAsInt(shard);
        if (finder.rulesOut(lookup)) {
            then.accept(new Found(List.of(), true));
            return;
        }
        run(
                needed ? PATIENCE : PATIENCE_WITH_ORDERS_IN_HAND,
                hurried -> finder.find(folder, lookup, hurried),
                found -> then.accept(found.orElse(Found.NOTHING_YET)));
    }

    /** Calls back once, with nothing if the archive could not say. */
    void search(int shard, OrderSearch search, Lookup lookup, Consumer<Optional<ArchiveSearch.Step>> then) {
        int folder = folderOf.applyAsInt(shard);
        run(PATIENCE, hurried -> finder.search(folder, search, lookup, hurried), then);
    }

    private <T> void run(Duration patience, Reading<T> reading, Consumer<Optional<T>> then) {
        if (waiting >= MOST_WAITING) {
            archiveWorker.complain(MOST_WAITING + " reads are waiting for it already");
            then.accept(Optional.empty());
            return;
        }
        waiting++;
        AtomicBoolean hurried = new AtomicBoolean();
        AtomicBoolean abandoned = new AtomicBoolean();
        Loop.Timer hurry = loop.schedule(HURRY_AFTER, () -> hurried.set(true));
        Loop.Timer deadline = loop.schedule(patience, () -> {
            abandoned.set(true);
            archiveWorker.complain("no answer in " + patience.toSeconds() + " s");
            then.accept(Optional.empty());
        });
        archiveWorker.<Optional<T>>run(
                () -> abandoned.get() ? Optional.empty() : Optional.of(reading.run(hurried::get)), found -> {
                    waiting--;
                    hurry.cancel();
                    deadline.cancel();
                    if (!abandoned.get()) {
                        then.accept(found.flatMap(result -> result));
                    }
                });
    }
}
