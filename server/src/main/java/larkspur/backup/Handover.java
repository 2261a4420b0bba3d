package larkspur.backup;

import java.util.OptionalLong;
import larkspur.archive.StoreWorker;
import larkspur.replication.LogTail;

/** Finds out, once a term is over, whether later leaders have shipped what it left. */
final class Handover {
    private final StoreWorker worker;
    private final GroupFolder folder;
    private final LogTail tail;
    private OptionalLong left = OptionalLong.empty();

    /** What had committed at the first look. That is later than the term's end, and so includes the heir's first entry. */
    private OptionalLong atFirstLook = OptionalLong.empty();

    /** How far the store has been seen to reach. */
    private long storeIndex;

    private boolean looking;

    Handover(StoreWorker worker, GroupFolder folder, LogTail tail) {
        this.worker = worker;
        this.folder = folder;
        this.tail = tail;
    }

    /** The last entry that had committed at the first call. */
    long leftIndex() {
        left = OptionalLong.of(left.orElseGet(() -> tail.end().index()));
        return left.orElseThrow();
    }

    boolean storeHasWhatWasLeft() {
        return storeIndex >= leftIndex();
    }

    boolean heirHasShipped() {
        return storeIndex >= atFirstLook.orElse(Long.MAX_VALUE);
    }

    /** Reads how far the store has got, unless that is under way. */
    void look() {
        if (looking) {
            return;
        }
        looking = true;
        atFirstLook = OptionalLong.of(atFirstLook.orElseGet(() -> tail.end().index()));
        worker.run(folder::syncedLatest, outcome -> {
            looking = false;
            outcome.flatMap(latest -> latest)
                    .ifPresent(latest -> storeIndex = latest.state().getLast().getIndex());
        });
    }
}
