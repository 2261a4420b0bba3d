package larkspur.platform;

import java.time.Duration;
import java.util.Arrays;

/** Notices that the loop has stood still, as in a frozen process. What it reads next may have lain in a socket all that time. */
public final class Pauses {
    private static final Duration BEAT = Duration.ofMillis(100);
    /** A busy loop is late by less. */
    private static final Duration SHORTEST = Duration.ofMillis(250);
    /** The loop may have stood still for this much longer than {@link #recent} says. */
    public static final Duration UNNOTICED = BEAT.plus(SHORTEST);
    /** How long the loop must have run before the input that gathered during a pause counts as read. */
    private static final int CATCH_UP_BEATS = 5;

    /** Twice what a listener queues. Connections beyond it came after the pause, and a flood of them must not prolong it. */
    private static final int MOST_QUEUED = 8192;

    private final Loop loop;
    private final long[] lateNanos = new long[CATCH_UP_BEATS];
    private int next;
    private long latestNanos;
    private long dueNanos;
    private long accepted;
    private long acceptedBeforePause;

    public Pauses(Loop loop) {
        this.loop = loop;
        awaitBeat();
    }

    /** The longest pause that the loop is still catching up on, or zero. Sockets are read before timers run, so it looks at the clock too. */
    public Duration recent() {
        long nanos = Math.max(latestNanos, loop.nanoTime() - dueNanos);
        return nanos < SHORTEST.toNanos() ? Duration.ZERO : Duration.ofNanos(nanos);
    }

    /** A slow node may take many beats to accept the connections that gathered, and their requests are as old as the pause. */
    private boolean isReadingBacklog() {
        return latestNanos >= SHORTEST.toNanos()
                && loop.acceptedFromBacklog() > accepted
                && accepted - acceptedBeforePause < MOST_QUEUED;
    }

    private void awaitBeat() {
        dueNanos = loop.nanoTime() + BEAT.toNanos();
        loop.schedule(BEAT, () -> {
            long late = loop.nanoTime() - dueNanos;
            if (late >= SHORTEST.toNanos() && late >= latestNanos) {
                acceptedBeforePause = accepted;
            }
            lateNanos[next] = isReadingBacklog() ? Math.max(late, latestNanos) : late;
            accepted = loop.acceptedFromBacklog();
            next = (next + 1) % CATCH_UP_BEATS;
            latestNanos = Arrays.stream(lateNanos).max().orElseThrow();
            awaitBeat();
        });
    }
}
