package larkspur.transport;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Times calls out. Calls with the same timeout expire in the order in which they came, so they share a ring and a timer. */
final class Deadlines {
    private final Loop loop;
    private final Consumer<Call> expire;

    /** The ends of each ring meet in a call that is never made. */
    private final Map<Duration, Call> byTimeout = new HashMap<>();

    private Duration lastTimeout = Duration.ZERO;
    private @Nullable Call lastEnds;

    Deadlines(Loop loop, Consumer<Call> expire) {
        this.loop = loop;
        this.expire = expire;
    }

    void add(Call call, Duration timeout) {
        Call ends = lastEnds;
        if (ends == null || !timeout.equals(lastTimeout)) {
            ends = byTimeout.computeIfAbsent(timeout, this::newRing);
            lastEnds = ends;
            lastTimeout = timeout;
        }
        call.earlier = ends.earlier;
        call.later = ends;
        ends.earlier.later = call;
        ends.earlier = call;
    }

    /** Does nothing if the call has been removed before. */
    static void remove(Call call) {
        call.earlier.later = call.later;
        call.later.earlier = call.earlier;
        call.earlier = call;
        call.later = call;
    }

    private Call newRing(Duration timeout) {
        Call ends = new Call(0, _ -> {});
        loop.schedule(timeout, () -> expireDue(timeout, ends));
        return ends;
    }

    private void expireDue(Duration timeout, Call ends) {
        long now = loop.nanoTime();
        for (Call first = ends.later; !first.equals(ends) && first.deadlineNanos - now <= 0; first = ends.later) {
            remove(first);
            expire.accept(first);
        }
        if (ends.later.equals(ends)) {
            byTimeout.remove(timeout);
            lastEnds = null;
        } else {
            loop.schedule(Duration.ofNanos(ends.later.deadlineNanos - loop.nanoTime()), () -> expireDue(timeout, ends));
        }
    }
}
