package larkspur.saga;

import com.google.protobuf.MessageLite;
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

    /** Ten periods of upkeep, and far more than a busy loop runs late. */
    private static final Duration STALL = Duration.ofSeconds(1);

    private final Surroundings world;
    private final StoreId id;
    private final Term term;
    private final Share share;
    private final StoreRows rows;
    private final Service service;
    private final Header header;
    private final Outbox outbox;
    private final Inbox inbox;
    private final Watchers watchers;
    private final Failures failures;
    private final LookUpQueue lookUps;
    private final Questions questions = new Questions();
    private final @Nullable Dispatcher dispatcher;
    private boolean current = true;
    private long upkeptMillis;
    private long stalledMillis = -1;

    Reign(
            Surroundings world,
            Post post,
            StoreId id,
            Term term,
            Share share,
            Inheritance inheritance,
            Participant participant,
            List<Service> subscribers) {
        this.world = world;
        this.id = id;
        this.term = term;
        this.share = share;
        this.service = participant.service();
        this.rows = new StoreRows(term.store(), service.number(), term::requestSeal, term.scratch());
        this.header = new Header(world.loop(), rows, term.store().isColdStart(), term::requestSeal);
        this.failures = new Failures(world.loop(), id);
        this.watchers = new Watchers(world.ticker());
        this.outbox = new Outbox(this, post, subscribers);
        this.inbox = new Inbox(this, post, service);
        this.lookUps = new LookUpQueue(this, participant.ledgers());
        this.dispatcher = participant
                .outlet()
                .map(outlet -> new Dispatcher(
                        this, outlet, participant.ledgers(), new Testament(world.loop(), post, id), inheritance))
                .orElse(null);
        upkeptMillis = elapsedMillis();
        share.addStores(1);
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
        term.apply(effects);
        return null;
    }

    void requestSeal() {
        term.requestSeal();
    }

    /** @param writing whether the log is busy anyway, so that housekeeping costs no entry of its own */
    void seal(boolean writing) {
        if (dispatcher != null) {
            dispatcher.seal();
        }
        if (writing) {
            outbox.trim();
            header.saveClockAfter(CLOCK_AGE_WHEN_BUSY);
        }
        rows.seal();
        header.seal();
    }

    void deposed() {
        current = false;
        share.addStores(-1);
        if (dispatcher != null) {
            dispatcher.deposed();
        }
    }

    private void upkeep() {
        if (!current) {
            return;
        }
        noteStall();
        upkeptMillis = elapsedMillis();
        header.saveClockAfter(CLOCK_AGE_WHEN_IDLE);
        outbox.upkeep();
        boolean busy = false;
        if (backpressure().hasRoom()) {
            busy = service.upkeep(this::attemptPiece);
            busy |= inbox.retryFailed();
            lookUps.startWaiting();
            busy |= dispatcher != null && dispatcher.upkeep();
        }
        // On a common beat, so that an idle node wakes once for all its stores.
        long period = busy ? BUSY_UPKEEP_PERIOD.toNanos() * share.stores() : Saga.UPKEEP_PERIOD.toNanos();
        long wait = busy ? period : period - Math.floorMod(world.loop().nanoTime(), period);
        world.loop().schedule(Duration.ofNanos(wait), this::upkeep);
    }

    /** Whether this node has stood still, as a frozen one does, at some time after this reading of the store's clock. */
    boolean hasStalledSince(long millis) {
        noteStall();
        return stalledMillis > millis;
    }

    private void noteStall() {
        if (elapsedMillis() - upkeptMillis > STALL.toMillis()) {
            stalledMillis = upkeptMillis + STALL.toMillis();
        }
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
        return term.store();
    }

    Service service() {
        return service;
    }

    Backpressure backpressure() {
        return term.backpressure();
    }

    Backpressure backpressureOn(MessageLite request) {
        return request.getSerializedSize() <= Share.ORDINARY_BYTES ? term.onSmallRequests() : backpressure();
    }

    Share share() {
        return share;
    }

    Header header() {
        return header;
    }

    Rows rows() {
        return rows;
    }

    long elapsedMillis() {
        return header.elapsedMillis();
    }

    Outbox outbox() {
        return outbox;
    }

    Inbox inbox() {
        return inbox;
    }

    LookUpQueue lookUps() {
        return lookUps;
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
