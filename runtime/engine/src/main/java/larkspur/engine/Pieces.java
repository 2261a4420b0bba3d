package larkspur.engine;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import larkspur.engine.transactions.ServiceStore;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/**
 * Runs the pieces of a service's own upkeep in its store.
 *
 * @param periodNanos since the last upkeep
 */
record Pieces(ServiceStore store, long periodNanos) implements Transactions {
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
    public void attemptIfCached(Consumer<Transaction> piece) {
        var _ = store.attemptWithoutWaiting(piece::accept, () -> {});
    }
}
