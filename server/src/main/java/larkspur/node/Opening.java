package larkspur.node;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a cold node whose replicas run takes requests. It stays closed to warm up only while other nodes serve its shards, and
 * it stops warming up once real callers do that. Use it on the loop. See journal/cold-nodes.md.
 */
final class Opening {
    private static final Logger LOG = LoggerFactory.getLogger(Opening.class);

    /** Several times as long as it takes to pass the start gates and hear a heartbeat. */
    private static final Duration PATIENCE_BESIDE_WORKING_PEERS = Duration.ofSeconds(2);

    /** Until the logs are applied and leaders elected, a crowd's requests could only be refused, and would take the CPU from that work. */
    private static final Duration PATIENCE_IN_COLD_START = Duration.ofSeconds(6);

    private static final Duration HAND_OVERS = Duration.ofSeconds(2);

    /** By default HAProxy takes a server back after two checks, 2 s apart. */
    private static final Duration CALLERS_RETURN = Duration.ofSeconds(5);

    private static final Duration LOOK = Duration.ofMillis(50);

    /** Far more than health checks and operators send. A node can serve this many beside its rehearsal. */
    private static final int MOST_REQUESTS_A_SECOND = 100;

    /** What the node's replicas can do for a caller. */
    enum Replicas {
        /** Some are behind, have no leader or are checking their lease, or the keys are not known. */
        STARTING,
        /** Some are at their start gates. */
        AWAITING_PEERS,
        /** Each has a leader on another node. */
        FOLLOWING,
        /** Some lead. */
        LEADING
    }

    private final Loop loop;
    private final Supplier<Replicas> replicas;
    private final LongSupplier requests;
    private final Runnable listen;
    private boolean open;
    private long countedNanos;
    private long counted;

    /** @param requests counts those of all callers */
    Opening(Loop loop, Supplier<Replicas> replicas, LongSupplier requests, Runnable listen) {
        this.loop = loop;
        this.replicas = replicas;
        this.requests = requests;
        this.listen = listen;
    }

    /** For a node that returns to a cluster at work. Runs the task when the node may rehearse. */
    void rejoin(Runnable mayRehearse) {
        when(this::hasLeaders, after(PATIENCE_BESIDE_WORKING_PEERS), () -> {
            openIfNeeded();
            mayRehearse.run();
        });
    }

    /**
     * The same for a node that has found no cluster at work.
     *
     * @param ledAsPlanned becomes true on all of a shard's nodes at once. One that opened sooner would get the others' callers too
     */
    void startCold(BooleanSupplier ledAsPlanned, Runnable mayRehearse) {
        Runnable serve = () -> {
            open();
            loop.schedule(CALLERS_RETURN, mayRehearse);
        };
        when(this::hasLeaders, after(PATIENCE_IN_COLD_START), () -> when(ledAsPlanned, after(HAND_OVERS), serve));
    }

    private boolean hasLeaders() {
        Replicas now = replicas.get();
        return now == Replicas.FOLLOWING || now == Replicas.LEADING;
    }

    private long after(Duration time) {
        return loop.nanoTime() + time.toNanos();
    }

    private void when(BooleanSupplier condition, long deadlineNanos, Runnable task) {
        if (condition.getAsBoolean() || loop.nanoTime() - deadlineNanos >= 0) {
            task.run();
        } else {
            loop.schedule(LOOK, () -> when(condition, deadlineNanos, task));
        }
    }

    /** A cold node leads only if no peer is warm. One that waits for a peer must be able to say so. */
    private void openIfNeeded() {
        Replicas now = replicas.get();
        if (now == Replicas.LEADING || now == Replicas.AWAITING_PEERS) {
            open();
        } else if (!open) {
            loop.schedule(LOOK, this::openIfNeeded);
        }
    }

    void open() {
        if (!open) {
            LOG.info(
                    replicas.get() == Replicas.AWAITING_PEERS
                            ? "Opening the HTTP port, though some replicas still wait for their peers"
                            : "Opening the HTTP port");
            open = true;
            countedNanos = loop.nanoTime();
            listen.run();
        }
    }

    boolean isOpen() {
        return open;
    }

    /** Whether callers need the CPU that a rehearsal would take. A node that leads nothing only passes their requests on. */
    boolean isInDemand() {
        long seconds = 1 + Duration.ofNanos(loop.nanoTime() - countedNanos).toSeconds();
        boolean many = requests.getAsLong() - counted > MOST_REQUESTS_A_SECOND * seconds;
        if (!many && seconds > 1) {
            // A quiet minute must not hide the start of a sale.
            countedNanos = loop.nanoTime();
            counted = requests.getAsLong();
        }
        return open && many && replicas.get() == Replicas.LEADING;
    }
}
