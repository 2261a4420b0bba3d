package larkspur.transport;

import java.time.Duration;

/**
 * The period of a node's ticks. Waiting pays only if work gathers meanwhile, so the period grows with the rate of requests, and an
 * idle node answers at once. It also grows with the loop's busy share: for work that no request brings, such as a backlog's, and so that a
 * core which is filling up spends less on packets and syncs. It passes its usual length only if the core is nearly full, or in a sale whose
 * answers are quick enough to afford that. See journal/choosing-the-tick.md.
 */
public final class Pace {
    /** An accept waits for one tick and an order for five, which must fit well within 50 and 250 ms. */
    private static final Duration USUAL = Duration.ofMillis(10);

    private static final Duration LONGEST = Duration.ofMillis(24);

    /** On a full core the work takes as long as the wait, so a longer tick would miss the limit by itself. */
    private static final Duration LONGEST_IF_FULL = Duration.ofMillis(20);

    /** For the wait for a tick, the node's own work and a stall. The rest of an accept's 50 ms is for the network and the caller. */
    private static final Duration MOST_FOR_AN_ACCEPT = Duration.ofMillis(44);

    /** Kept back where a request may be forwarded by a node without a replica. Such a one often waits for the leader's tick too. */
    private static final Duration FOR_A_SECOND_TICK = USUAL;

    private static final int REPLICAS = 3;

    /** A collection. The requests that gather meanwhile delay later ones too, and the more so the less time the core has to spare. */
    private static final Duration USUAL_STALL = Duration.ofMillis(10);

    /** A core that has less than this to spare in each period is slow to catch up after a stall, which costs more than a longer tick. */
    private static final Duration IDLE_IN_A_PERIOD = Duration.ofNanos(2_500_000);

    /** It is to spare this much more, times the kernel's share. That goes to packets and syncs, so a longer tick saves most where it is high. */
    private static final Duration IDLE_FOR_THE_KERNEL = Duration.ofMillis(5);

    /** Fewer orders leave the core mostly idle, and may come from callers who each wait for their answer. */
    private static final double ORDERS_A_SECOND_FOR_LONGEST = 2000;

    /** The rate from which ticks have their usual length. A node's part of a sale is twice that or more, and one caller in a loop far less. */
    private static final double USUAL_REQUESTS_A_SECOND = 1000;

    /** The busy share that gives ticks of the usual length. At half of it they are a quarter as long. */
    private static final double USUAL_SHARE = 0.55;

    /** Many ticks, so that the period is steady, and yet short against a step in the load. */
    private static final Duration MEMORY = Duration.ofMillis(200);

    /**
     * What has lately become of the cores that the node may use.
     *
     * @param idle how many were left, whoever took the rest
     * @param kernelShare of all their time
     */
    public record Cores(double idle, double kernelShare) {
        public static final Cores IDLE = new Cores(1, 0);
    }

    private long requests;
    private long requestsBefore;
    private double requestsANanosecond;
    private long lastNanos = System.nanoTime();
    private Cores cores = Cores.IDLE;
    private double acceptsASecond;
    private Duration slowAccept = Duration.ZERO;

    /** Call it on the loop, for each request of a client. */
    public void countRequest() {
        requests++;
    }

    /** How many have been counted. Call it on the loop. */
    public long requests() {
        return requests;
    }

    /** Call it on the loop. */
    public void noteCores(Cores recent) {
        cores = recent;
    }

    /** The node's recent orders, and how long the slowest hundredth took from being read to being answered. Call it on the loop. */
    public void noteAccepts(double perSecond, Duration p99, int nodes) {
        acceptsASecond = perSecond;
        slowAccept = nodes > REPLICAS ? p99.plus(FOR_A_SECOND_TICK) : p99;
    }

    /** The period of a tick that begins now. */
    Duration next(long nowNanos, double busyShare) {
        long elapsedNanos = nowNanos - lastNanos;
        requestsANanosecond += (requests - requestsBefore - requestsANanosecond * elapsedNanos)
                / Math.max(elapsedNanos, MEMORY.toNanos());
        requestsBefore = requests;
        lastNanos = nowNanos;
        double traffic = 1e9 * requestsANanosecond / USUAL_REQUESTS_A_SECOND;
        double fullness = busyShare / USUAL_SHARE;
        long wantedNanos = (long) (USUAL.toNanos() * Math.max(traffic, fullness * fullness));
        return Duration.ofNanos(Math.min(wantedNanos, mostNanos(busyShare)));
    }

    private long mostNanos(double busyShare) {
        double idleShare = Math.clamp(1 - busyShare, 0, cores.idle);
        double idleNanos = IDLE_IN_A_PERIOD.toNanos() + cores.kernelShare * IDLE_FOR_THE_KERNEL.toNanos();
        double neededNanos = Math.min(idleNanos / idleShare, (double) LONGEST_IF_FULL.toNanos());
        double catchingUpNanos = USUAL_STALL.toNanos() * (1 - idleShare) / idleShare;
        double affordedNanos = Math.min(
                MOST_FOR_AN_ACCEPT.toNanos() - slowAccept.toNanos() - catchingUpNanos,
                LONGEST.toNanos() * Math.min(1, acceptsASecond / ORDERS_A_SECOND_FOR_LONGEST));
        return Math.max(USUAL.toNanos(), Math.round(Math.max(neededNanos, affordedNanos)));
    }
}
