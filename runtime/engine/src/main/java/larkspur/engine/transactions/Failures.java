package larkspur.engine.transactions;

import java.time.Duration;
import larkspur.platform.FileAbsent;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports rules that throw, without letting a bug that hits every order flood the log. */
public final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);
    private static final Duration QUIET = Duration.ofSeconds(10);
    private static final int LONGEST_DESCRIPTION = 300;

    private final Loop loop;
    private final StoreId store;
    private long quietUntilNanos;
    private long unreported;

    Failures(Loop loop, StoreId store) {
        this.loop = loop;
        this.store = store;
        this.quietUntilNanos = loop.nanoTime();
    }

    public static String describe(RuntimeException failure) {
        String text = failure.getClass().getSimpleName() + ": " + failure.getMessage();
        return text.substring(0, Math.min(text.length(), LONGEST_DESCRIPTION));
    }

    void note(RuntimeException failure) {
        if (failure instanceof FileAbsent) {
            // That is no fault of the rule, and the node's status shows it.
            return;
        }
        if (loop.nanoTime() - quietUntilNanos < 0) {
            unreported++;
            return;
        }
        LOG.warn("A rule of {} threw, as did {} more since the last report", store, unreported, failure);
        unreported = 0;
        quietUntilNanos = loop.nanoTime() + QUIET.toNanos();
    }
}
