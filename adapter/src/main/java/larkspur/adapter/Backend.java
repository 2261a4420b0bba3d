package larkspur.adapter;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A payment provider or a warehouse. Its methods may block, and are called from many threads and processes at once. */
public interface Backend {
    /** Takes the refunds that have come back. */
    interface Returns {
        /** The customer is needed only if the database has lost the order's calls. */
        void add(String order, @Nullable String customer, String refund);
    }

    /** A warehouse that can't keep booked goods leaves out the dispatch. The adapter then keeps each booking until its dispatch. */
    Map<Operation, Action> actions();

    /**
     * Whether it carries out calls that are {@linkplain Call#isAmended amended}. Payment must capture less than a hold, and release the rest.
     * A warehouse must take lines with a quantity of 0, and free the units that the order has reserved and its booking leaves out.
     */
    default boolean takesAmendments() {
        return false;
    }

    /** For each currency whose minor units the provider can't count singly, the number that every amount must be a multiple of. */
    default Map<String, Long> amountSteps() {
        return Map.of();
    }

    /** A cheap read with no effect. */
    void checkHealth() throws ProviderFailure;

    /**
     * Is called before each look-up. A backend that can find an order's effects at its provider stores those that a restored database has
     * lost, with {@link Plans#putBack}.
     */
    default void putBackLostCalls(String order, String customer) throws ProviderFailure {}

    /**
     * Is called before a caller's calls are listed. A backend whose provider keeps each call's {@linkplain Plans#originOf origin} lists
     * those that a restored database has lost, with {@link Plans#listLost}. Nodes that were restored too then find their orders.
     */
    default void listLostCalls() throws ProviderFailure {}

    /** Names each refund that the provider reports as failed or cancelled. One that has been named may be left out. */
    default void findReturnedRefunds(Returns found) throws ProviderFailure {}
}
