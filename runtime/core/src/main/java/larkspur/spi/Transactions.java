package larkspur.spi;

import java.util.Optional;
import java.util.function.Predicate;

/** Runs pieces of background work one after another, each as a transaction of its own, so one that throws stops no other. */
public interface Transactions {
    /** Returns the piece's result, or nothing if it threw, in which case it had no effect. */
    Optional<Boolean> attempt(Predicate<Transaction> piece);
}
