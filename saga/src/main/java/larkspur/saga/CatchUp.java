package larkspur.saga;

/**
 * Holds the work on a store's backlog to what the node can spare. The gate protects the provider, but a provider may take
 * far more than the node, and then a backlog would crowd out the shoppers.
 *
 * <p>Each call that joins a queue pays for one to leave. On top of that comes an extra rate, which rises while the loop's timers
 * are punctual and falls while they are late. It rises slowly, because most of a call's cost comes a second later, with its
 * answer and the steps that follow. An old order costs more than a new one, since its rows are on disk. So a node that is close
 * to turning orders away lets an outage's queue grow instead. Any other queue means that the node takes more than it can
 * settle, and must not grow.
 */
final class CatchUp {
    /** A tenth of the lateness at which new orders are turned away. */
    private static final double TOLERATED_LATENESS_NANOS = 5e6;

    /** Beyond this, a call that joins pays for less than one. */
    private static final double ALARMING_LATENESS_NANOS = 15e6;

    private static final long STRAIN_LASTS_NANOS = 1_000_000_000;
    private static final double LEAST_PAY = 0.2;
    private static final double PAY_CHANGE_PER_SECOND = 0.05;

    private static final double LEAST_EXTRA_PER_SECOND = 250;
    /** Reads alone can keep a loop late, and those who wait for a backlog read most. It must not starve for them. */
    private static final double LEAST_IN_ALL_PER_SECOND = 1000;

    private static final double MOST_EXTRA_PER_SECOND = 50_000;

    /** Of the rate's logarithm, each second. It rises by half on a punctual loop, and is halved in 7 s when not needed. */
    private static final double RISE = 0.4;

    private static final double STEEPEST_FALL = -1;
    private static final double UNNEEDED_FALL = -0.1;

    /** The queue that a hiccup leaves goes at once. */
    private static final double MOST_CREDIT = 512;

    private double extraPerSecond = LEAST_EXTRA_PER_SECOND;
    /** Fades over a second, so it is about the rate at which calls join. */
    private double joined;

    private double pay = 1;
    private double credit = MOST_CREDIT;
    private long polledAt;
    private long strainedUntil;
    /** What a new leader finds may be an outage's. */
    private boolean afterOutage = true;

    CatchUp(long nowNanos) {
        this.polledAt = nowNanos;
        this.strainedUntil = nowNanos;
    }

    void queued() {
        joined++;
        credit = afterOutage ? Math.min(MOST_CREDIT, credit + pay) : credit + 1;
    }

    boolean allows() {
        return credit >= 1;
    }

    void started() {
        credit--;
    }

    /**
     * All that could start has. Credit is cut only now, since a long tick brings more calls than may be saved up. An overloaded
     * node keeps it all, or each time that its own lateness closed the gate would leave a queue that it never worked off.
     */
    void rest() {
        if (afterOutage || polledAt - strainedUntil >= 0) {
            credit = Math.min(MOST_CREDIT, credit);
        }
    }

    /** Calls are waiting for a provider that is down. */
    void outage() {
        if (!afterOutage) {
            afterOutage = true;
            pay = 1;
        }
    }

    /** No call is due. */
    void caughtUp() {
        afterOutage = false;
        strainedUntil = polledAt;
    }

    /** A timer has run, as one does every few milliseconds while calls wait. The extra rate is the node's, and its stores divide it. */
    void polled(long setAt, long dueAt, long now, int stores) {
        if (now - dueAt > (long) ALARMING_LATENESS_NANOS) {
            strainedUntil = now + STRAIN_LASTS_NANOS;
        }
        adjust(0, false, setAt, stores);
        adjust((double) (now - dueAt), credit < MOST_CREDIT / 2, now, stores);
    }

    private void adjust(double latenessNanos, boolean needed, long until, int stores) {
        double seconds = (until - polledAt) / 1e9;
        polledAt = until;
        credit += Math.clamp(MOST_CREDIT - credit, 0, extraPerSecond * seconds / stores);

        double room = RISE * (1 - latenessNanos / TOLERATED_LATENESS_NANOS);
        double slope = Math.clamp(room, STEEPEST_FALL, needed ? RISE : UNNEEDED_FALL);
        joined *= StrictMath.exp(-seconds);
        if (needed && extraPerSecond + joined * stores < LEAST_IN_ALL_PER_SECOND) {
            slope = RISE;
        }
        extraPerSecond = Math.clamp(
                extraPerSecond * StrictMath.exp(slope * seconds), LEAST_EXTRA_PER_SECOND, MOST_EXTRA_PER_SECOND);

        double calm = Math.max(-4, 1 - latenessNanos / ALARMING_LATENESS_NANOS);
        pay = Math.clamp(pay + calm * PAY_CHANGE_PER_SECOND * seconds, LEAST_PAY, 1);
    }
}
