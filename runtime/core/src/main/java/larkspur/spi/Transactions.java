package larkspur.spi;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Runs pieces of background work one after another, each as a transaction of its own, so one that throws stops no other. */
public interface Transactions {
    /** Returns the piece's result, or nothing if it threw, in which case it had no effect. */
    Optional<Boolean> attempt(Predicate<Transaction> piece);

    /**
     * Runs work that takes up orders which could as well go on waiting, as far as the node has time to spare.
     *
     * @param work is told how many it may take up now, and returns whether that number held it back
     * @return what the work returned
     */
    default boolean inSpareTime(IntPredicate work) {
        return work.test(Integer.MAX_VALUE);
    }

    /** False once the pieces so far have written as many bytes as the store may have uncommitted. */
    default boolean hasRoom() {
        return true;
    }

    /**
     * Works through the items until the store has no {@linkplain #hasRoom room}. The first always gets its turn, so that no kind of work
     * starves behind another.
     *
     * @return whether any were left
     */
    default <T> boolean whileRoom(List<T> items, Consumer<T> work) {
        for (int index = 0; index < items.size(); index++) {
            if (index > 0 && !hasRoom()) {
                return true;
            }
            work.accept(items.get(index));
        }
        return false;
    }

    /** Has the health report tell how far behind the timer is, by this clock. */
    default void watch(Timer<?> timer, ToLongFunction<Transaction> clock) {}

    /** The handler of a timeout has thrown. */
    default void noteFailedTimeout() {}

    /** False while the node is busy, as in a sale. Work that can wait should then go slowly. */
    default boolean hasTimeToSpare() {
        return true;
    }

    /** Like {@link #attempt}, for a piece that is tried again and again. If it would wait for the disk, it runs once its rows have been fetched, and calls do nothing meanwhile. */
    default void attemptIfCached(Consumer<Transaction> piece) {
        var _ = attempt(tx -> {
            piece.accept(tx);
            return true;
        });
    }
}
