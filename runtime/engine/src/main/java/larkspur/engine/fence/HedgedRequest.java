package larkspur.engine.fence;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import larkspur.platform.Loop;

/**
 * Sends a request to a witness once more if it is not answered soon, and takes the first answer. A shard may be closed while it waits, and a
 * lost request would otherwise keep it so for the whole call timeout. Only for requests that may arrive twice, as after any timeout.
 */
final class HedgedRequest<T> {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Consumer<T> then;
    private boolean answered;

    private HedgedRequest(Consumer<T> then) {
        this.then = then;
    }

    static <T> void send(Loop loop, BooleanSupplier isWanted, Consumer<Consumer<T>> request, Consumer<T> then) {
        HedgedRequest<T> hedged = new HedgedRequest<>(then);
        request.accept(hedged::take);
        loop.schedule(PATIENCE, () -> {
            if (!hedged.answered && isWanted.getAsBoolean()) {
                request.accept(hedged::take);
            }
        });
    }

    private void take(T answer) {
        if (!answered) {
            answered = true;
            then.accept(answer);
        }
    }
}
