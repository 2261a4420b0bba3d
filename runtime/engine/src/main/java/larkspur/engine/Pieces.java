package larkspur.engine;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.engine.transactions.ServiceStore;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;

/** Runs the pieces of a service's own upkeep in its store. */
record Pieces(ServiceStore store) implements Transactions {
    @Override
    public Optional<Boolean> attempt(Predicate<Transaction> piece) {
        return store.attemptPiece(piece);
    }

    @Override
    public void attemptIfCached(Consumer<Transaction> piece) {
        var _ = store.attemptWithoutWaiting(piece::accept, () -> {});
    }
}
