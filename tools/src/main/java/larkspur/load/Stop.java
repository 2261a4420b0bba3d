package larkspur.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Ends a run early, in good order. Any thread may use it. */
final class Stop {
    private final CompletableFuture<String> cause = new CompletableFuture<>();

    /** The first cause is the one that is reported. */
    void request(String why) {
        cause.complete(why);
    }

    boolean requested() {
        return cause.isDone();
    }

    /** Empty unless a stop was requested. */
    String cause() {
        return cause.getNow("");
    }

    /** Returns false, at once, if the run is stopping. */
    boolean sleep(long micros) {
        cause.copy().completeOnTimeout("", micros, TimeUnit.MICROSECONDS).join();
        return !requested();
    }
}
