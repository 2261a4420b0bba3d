package larkspur.api;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.transport.Exchange;
import larkspur.transport.HttpResponse;

/**
 * Sends the refusals of an overloaded node: at once while they are few, and otherwise after a pause. A caller that ignores Retry-After
 * still waits for its answer before it sends again, so a crowd of those can't use up the loop on being refused.
 */
final class Refusals {
    static final Duration PAUSE = Duration.ofSeconds(2);

    /** They take a few percent of a core. */
    static final int FEW_A_SECOND = 2500;

    private static final long SECOND_NANOS = 1_000_000_000;

    /** A request that is older has had its pause. */
    private static final long YOUNG_NANOS = 500_000_000;

    private static final long PEACE_NANOS = 3 * SECOND_NANOS;
    private static final Duration SENDING_PERIOD = Duration.ofMillis(10);

    /** An allowance for an exchange that has forgotten its request. */
    private static final int HELD_BYTES = 256;

    private static final String HOLDER = "\0refusals";

    private record Held(Exchange exchange, HttpResponse refusal, long dueNanos) {}

    private final Loop loop;
    private final MemoryBudget budget;
    private final Queue<Held> held = new ArrayDeque<>();
    private long secondEndsNanos;
    private int inSecond;
    private long manyNanos;
    private long spellBeganNanos;

    Refusals(Loop loop, MemoryBudget budget) {
        this.loop = loop;
        this.budget = budget;
        this.secondEndsNanos = loop.nanoTime();
        this.manyNanos = secondEndsNanos - PEACE_NANOS;
    }

    /** For how long they have been many. */
    Duration spell() {
        long now = loop.recentNanos();
        return now - manyNanos < PEACE_NANOS ? Duration.ofNanos(now - spellBeganNanos) : Duration.ZERO;
    }

    void send(Exchange exchange, HttpResponse refusal, long cameNanos) {
        long now = loop.recentNanos();
        if (countAndTellIfMany(now) && now - cameNanos < YOUNG_NANOS && budget.tryHold(HOLDER, HELD_BYTES)) {
            exchange.forgetRequest();
            if (held.isEmpty()) {
                loop.schedule(PAUSE, this::sendDue);
            }
            held.add(new Held(exchange, refusal, now + PAUSE.toNanos()));
        } else {
            exchange.respond(refusal);
        }
    }

    private void sendDue() {
        long now = loop.nanoTime();
        while (!held.isEmpty() && now - held.element().dueNanos >= 0) {
            // An answer may bring its connection's next request, which must not start a second timer.
            Held due = held.element();
            budget.release(HOLDER, HELD_BYTES);
            due.exchange.respond(due.refusal);
            held.remove();
        }
        if (!held.isEmpty()) {
            loop.schedule(SENDING_PERIOD, this::sendDue);
        }
    }

    private boolean countAndTellIfMany(long now) {
        if (now - secondEndsNanos >= 0) {
            secondEndsNanos = now + SECOND_NANOS;
            inSecond = 0;
        }
        if (++inSecond <= FEW_A_SECOND) {
            return false;
        }
        spellBeganNanos = now - manyNanos < PEACE_NANOS ? spellBeganNanos : now;
        manyNanos = now;
        return true;
    }
}
