package larkspur.transport;

import java.time.Duration;
import java.util.function.Consumer;

/** Sends requests to one server. All calls, both ways, are on the loop. */
public interface HttpClient {
    /**
     * Sends the request at most once, and never after its timeout. The callback runs exactly once, and never inside this call.
     * Keep to a few distinct timeouts: each has its own queue.
     */
    void send(HttpRequest request, Duration timeout, Consumer<Result> callback);

    /** How many requests can be under way before one has to wait for another to end. */
    default int concurrency() {
        return Integer.MAX_VALUE;
    }

    /** Says whether the server has declared that it takes {@linkplain Batch batches}. */
    default void allowBatches(boolean allow) {}

    default boolean takesBatches() {
        return false;
    }

    /** Only while it {@link #takesBatches}. */
    default void send(Batch batch, Duration timeout, Batch.Listener listener) {
        throw new IllegalStateException("this client takes no batches");
    }

    /** How a request ended. */
    sealed interface Result permits HttpResponse, NotSent, InDoubt {}

    /** No byte of the request was written, and none will be. */
    record NotSent(String cause) implements Result {}

    /** The request may have arrived, or may yet. */
    record InDoubt(String cause) implements Result {
        static final String TOO_LARGE = "the answer is larger than ";

        /** Whether an answer came, and was over this client's limit. */
        public boolean wasTooLarge() {
            return cause.startsWith(TOO_LARGE);
        }
    }
}
