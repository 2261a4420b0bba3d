package larkspur.simulators;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import larkspur.platform.Loop;
import larkspur.transport.Exchange;

/**
 * The wall clock as it would read if nobody had set it since this process began. The ledger keeps wall-clock times, as a
 * provider's does, and notes how far they are from this clock, so that a checker can order them across a step.
 */
final class SteadyClock {
    /** The two clocks can't be read at one instant. A smaller change is that jitter, which would only swell the ledger. */
    private static final long LEAST_STEP_MICROS = 50;

    private static final int ANCHOR_TRIES = 100;

    /** A time on the wall clock, and how far that was ahead of the steady one. */
    record Reading(Instant wall, long stepMicros) {}

    /** Both clocks at one instant, to within half of the time that reading them took. */
    private record Anchor(long micros, long nanos, long spanNanos) {
        static Anchor read(InstantSource wall, Loop loop) {
            long before = loop.nanoTime();
            Instant now = wall.instant();
            long span = loop.nanoTime() - before;
            return new Anchor(Micros.of(now), before + span / 2, span);
        }
    }

    private final InstantSource wall;
    private final Loop loop;
    private final Anchor anchor;
    private long stepMicros;

    SteadyClock(InstantSource wall, Loop loop) {
        this.wall = wall;
        this.loop = loop;
        this.anchor = anchor(wall, loop);
    }

    /**
     * A stall between the readings of the two clocks would shift this one for the whole run. A checker measures only the
     * present run, so it would then misplace the ledger's lines from earlier ones.
     */
    private static Anchor anchor(InstantSource wall, Loop loop) {
        Anchor best = Anchor.read(wall, loop);
        for (int tries = 1; tries < ANCHOR_TRIES && best.spanNanos() >= LEAST_STEP_MICROS * 1_000; tries++) {
            Anchor next = Anchor.read(wall, loop);
            if (next.spanNanos() < best.spanNanos()) {
                best = next;
            }
        }
        return best;
    }

    /** For the loop's thread. */
    Reading read() {
        Instant now = wall.instant().truncatedTo(ChronoUnit.MICROS);
        long lead = Micros.of(now) - steadyMicros();
        if (Math.abs(lead - stepMicros) >= LEAST_STEP_MICROS) {
            stepMicros = Math.abs(lead) < LEAST_STEP_MICROS ? 0 : lead;
        }
        return new Reading(now, stepMicros);
    }

    /** Any thread may call it. */
    void serve(Exchange exchange) {
        Controls.get(exchange, () -> exchange.respond(Answers.json(Map.of("steady_micros", steadyMicros()))));
    }

    private long steadyMicros() {
        return anchor.micros() + (loop.nanoTime() - anchor.nanos()) / 1_000;
    }
}
