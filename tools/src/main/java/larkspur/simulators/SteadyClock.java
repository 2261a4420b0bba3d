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

    /** A time on the wall clock, and how far that was ahead of the steady one. */
    record Reading(Instant wall, long stepMicros) {}

    private final InstantSource wall;
    private final Loop loop;
    private final long anchorMicros;
    private final long anchorNanos;
    private long stepMicros;

    SteadyClock(InstantSource wall, Loop loop) {
        this.wall = wall;
        this.loop = loop;
        this.anchorMicros = Micros.of(wall.instant());
        this.anchorNanos = loop.nanoTime();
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
        return anchorMicros + (loop.nanoTime() - anchorNanos) / 1_000;
    }
}
