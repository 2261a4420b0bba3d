package larkspur.saga;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import larkspur.replication.Store;
import larkspur.replication.StoreId;
import larkspur.rules.Rows;
import larkspur.rules.Service;
import larkspur.rules.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * One service at work on one store, for one term of leadership. All that it keeps in memory can be read again from the
 * store, and dies with the term.
 */
final class Reign {
    private static final Duration BUSY_UPKEEP_PERIOD = Duration.ofMillis(10);
    private static final Duration CLOCK_AGE_WHEN_BUSY = Duration.ofMillis(250);
    private static final Duration CLOCK_AGE_WHEN_IDLE = Duration.ofSeconds(5);
    private static final long CONGESTED_BYTES = 1 << 20;

    private final Surroundings world;
    private final StoreId id;
    private final Store store;
    private final Rows rows;
    private final Service service;
    private final StoreClock clock;
    private final Outbox outbox;
    private final Inbox inbox;
    private final Watchers watchers;
    private final Failures failures;
    private final Questions questions = new Questions();
    private final @Nullable Dispatcher dispatcher;
    private boolean current = true;
    private boolean sealRequested;

    Reign(Surroundings world, Post post, StoreId id, Store store, Participant participant, List<Service> subscribers) {
        this.world = world;
        this.id = id;
        this.store = store;
        this.rows = new StoreRows(store, participant.service().number());
        this.service = participant.service();
        this.clock = new StoreClock(world.loop(), rows);
        this.failures = new Failures(world.loop(), id);
        this.watchers = new Watchers(world.ticker());
        this.outbox = new Outbox(this, post, subscribers);
        this.inbox = new Inbox(this, post, service);
        this.dispatcher =
                participant.outlet().map(outlet -> new Dispatcher(this, outlet)).orElse(null);
        world.loop().execute(this::upkeep);
    }

    /** Runs a service's rule as one transaction. Returns null, or what it threw, in which case nothing has changed. */
    @Nullable
    RuntimeException attempt(Consumer<Effects> rule) {
        Effects effects = new Effects(this);
        try {
            rule.accept(effects);
        } catch (RuntimeException e) {
            failures.note(e);
            return e;
        }
        effects.apply();
        return null;
    }

    /** Makes sure that {@link #sealing} runs in the next tick, and that what waits for it joins this entry. */
    void requestSeal() {
        if (!sealRequested) {
            sealRequested = true;
            store.whenCommitted(() -> {});
        }
    }

    void sealing() {
        // What the two write here joins this entry, so they need not ask for another.
        sealRequested = true;
        if (dispatcher != null) {
            dispatcher.seal();
        }
        outbox.seal();
        if (store.uncommittedBytes() > 0) {
            clock.saveAfter(CLOCK_AGE_WHEN_BUSY);
        }
        sealRequested = false;
    }

    void deposed() {
        current = false;
        if (dispatcher != null) {
            dispatcher.deposed();
        }
    }

    private void upkeep() {
        if (!current) {
            return;
        }
        clock.saveAfter(CLOCK_AGE_WHEN_IDLE);
        outbox.upkeep();
        boolean busy = false;
        if (store.uncommittedBytes() < CONGESTED_BYTES) {
            busy = service.upkeep(this::attemptPiece);
            busy |= inbox.retryFailed();
            busy |= dispatcher != null && dispatcher.upkeep();
        }
        world.loop().schedule(busy ? BUSY_UPKEEP_PERIOD : Saga.UPKEEP_PERIOD, this::upkeep);
    }

    private Optional<Boolean> attemptPiece(Predicate<Transaction> piece) {
        boolean[] result = {false};
        return attempt(tx -> result[0] = piece.test(tx)) == null ? Optional.of(result[0]) : Optional.empty();
    }

    boolean isCurrent() {
        return current;
    }

    Surroundings world() {
        return world;
    }

    StoreId id() {
        return id;
    }

    Store store() {
        return store;
    }

    Rows rows() {
        return rows;
    }

    long elapsedMillis() {
        return clock.millis();
    }

    Outbox outbox() {
        return outbox;
    }

    Inbox inbox() {
        return inbox;
    }

    Watchers watchers() {
        return watchers;
    }

    Questions questions() {
        return questions;
    }

    Dispatcher dispatcher() {
        if (dispatcher == null) {
            throw new IllegalStateException(id + " has no provider");
        }
        return dispatcher;
    }
}
