package larkspur.adapter;

import java.util.Map;
import java.util.function.BiConsumer;

/** A payment provider or a warehouse. Its methods may block, and are called from many threads and processes at once. */
public interface Backend {
    Map<Operation, Action> actions();

    /** A cheap read with no effect. */
    void checkHealth() throws ProviderFailure;

    /** Names the order and the id of each refund that the provider reports as failed. One that has been named may be left out. */
    default void findReturnedRefunds(BiConsumer<String, String> found) throws ProviderFailure {}
}
