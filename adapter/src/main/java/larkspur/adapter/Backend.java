package larkspur.adapter;

import java.util.Map;

/** A payment provider or a warehouse. Its methods may block, and are called from many threads and processes at once. */
public interface Backend {
    Map<Operation, Action> actions();

    /** A cheap read with no effect. */
    void checkHealth() throws ProviderFailure;
}
