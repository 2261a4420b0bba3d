package larkspur.engine;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import larkspur.engine.calls.OldestWork;
import larkspur.engine.transactions.ServiceStore;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/** Runs the pieces of a service's own upkeep in its store. */
final class Pieces implements Transactions {
    private final ServiceStore store;
    private final TimerAges timers;
    private long periodNanos;
    private boolean fetching;

    Pieces(ServiceStore store) {
        this.store = store;
        this.timers = new TimerAges(store.elapsedMillis());
    }

    /** A store that is not working fires no timer, and has a finding of its own. */
    void addOldestTimeout(List<OldestWork> oldest) {
        if (store.fence().isWorking()) {
            var _ = store.attempt(tx -> timers.look(tx).ifPresent(oldest::add));
        }
    }

    @Override
    public void watch(Timer<?> timer, ToLongFunction<Transaction> clock) {
        timers.watch(timer, clock);
    }

    @Override
    public void noteFailedTimeout() {
        timers.threw(store.elapsedMillis());
    }

    /** Takes the time since the last upkeep. */
    void begin(long nanos) {
        periodNanos = nanos;
    }

    @Override
    public Optional<Boolean> attempt(Predicate<Transaction> piece) {
        return store.attemptPiece(piece);
    }

    @Override
    public boolean inSpareTime(IntPredicate work) {
        Loop loop = store.world().loop();
        return store.share()
                .pace
                .round(loop.recentNanos(), periodNanos, loop.load().headroom(LoadMonitor.Priority.TIMEOUTS), work);
    }

    @Override
    public boolean hasRoom() {
        return store.backpressure().isFlowing();
    }

    @Override
    public boolean hasTimeToSpare() {
        return store.world().loop().load().headroom(LoadMonitor.Priority.UPKEEP) >= 1;
    }

    @Override
    public void attemptIfCached(Consumer<Transaction> piece) {
        if (!fetching) {
            attemptAfter(0, piece);
        }
    }

    private void attemptAfter(int fetches, Consumer<Transaction> piece) {
        if (fetches == ServiceStore.MOST_FETCHES) {
            var _ = store.attempt(piece::accept);
            return;
        }
        fetching = true;
        RuntimeException failure = store.attemptWithoutWaiting(
                tx -> {
                    piece.accept(tx);
                    fetching = false;
                },
                () -> {
                    fetching = false;
                    if (store.isCurrent() && store.backpressure().isFlowing()) {
                        attemptAfter(fetches + 1, piece);
                    }
                });
        fetching &= failure == null;
    }
}
