package larkspur.engine;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.engine.calls.Dispatcher;
import larkspur.engine.calls.InheritedVerdicts;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.calls.OldestWork;
import larkspur.engine.calls.Provider;
import larkspur.engine.flow.Share;
import larkspur.engine.messaging.Inbox;
import larkspur.engine.messaging.LocalDelivery;
import larkspur.engine.messaging.Outbox;
import larkspur.engine.messaging.ServiceRoster;
import larkspur.engine.recovery.DroppedWork;
import larkspur.engine.recovery.OutsideRecords;
import larkspur.engine.recovery.ShardRecovery;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.GroupStore;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.Slot;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.RecoveryReply;
import larkspur.platform.Feature;
import larkspur.platform.Loop;
import larkspur.spi.Call;
import larkspur.spi.Message;
import larkspur.spi.RecoveryRules;
import larkspur.spi.Service;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/** One service at work during one term: its store, with the outbox, the inbox and the calls that belong to it. */
final class ServiceRuntime implements ServiceStore.Outputs {
    private static final Duration BUSY_UPKEEP_PERIOD = Duration.ofMillis(10);

    /** How often waiting work is looked at again when nothing else prompts it. */
    private static final Duration UPKEEP_PERIOD = Duration.ofMillis(100);

    /** A store with no work is dormant once its group has written nothing but clocks for this long. Any other write ends that. */
    private static final Duration DORMANT_AFTER = Duration.ofSeconds(10);

    private static final Duration DORMANT_UPKEEP_PERIOD = Duration.ofSeconds(4);

    /** A change of leader loses this much of the clock. With no work waiting, that only makes keys last longer. */
    private static final Duration CLOCK_AGE_WHEN_DORMANT = Duration.ofMinutes(5);

    private static final Duration CLOCK_AGE_WHEN_BUSY = Duration.ofMillis(250);
    private static final Duration CLOCK_AGE_WHEN_IDLE = Duration.ofSeconds(5);

    /** What a node keeps for a service's store from one term to the next. */
    record Setup(
            StoreId id,
            Participant participant,
            List<Service> subscribers,
            ServiceRoster roster,
            Share share,
            InheritedVerdicts inherited) {}

    final ServiceStore store;
    private final Pieces pieces;
    final Outbox outbox;
    final Inbox inbox;
    private final @Nullable Dispatcher dispatcher;
    private final List<LedgerSource> ledgers;
    private final OutsideRecords records;
    private final List<RowAges> rowAges;
    private @Nullable ShardRecovery recovery;
    private boolean written = true;
    private long writtenMillis;
    private long periodNanos = UPKEEP_PERIOD.toNanos();

    /** The next upkeep, while the store is dormant. */
    private Loop.@Nullable Timer dormancy;

    ServiceRuntime(
            NodeContext world,
            LeaderRouter router,
            GroupStore group,
            LocalDelivery local,
            List<Provider> providers,
            Setup setup) {
        Participant participant = setup.participant();
        this.store = new ServiceStore(world, setup.id(), group, participant.service(), setup.share(), this);
        this.pieces = new Pieces(store);
        this.outbox = new Outbox(store, router, local, setup.subscribers(), setup.roster());
        this.inbox = new Inbox(store, router);
        this.ledgers = participant.ledgers();
        this.records = participant.records();
        this.rowAges = Stream.concat(Stream.of(Outbox.WORK, Inbox.WORK), participant.service().workTables().stream())
                .map(RowAges::new)
                .toList();
        this.dispatcher = participant
                .binding()
                .map(binding -> new Dispatcher(store, binding, providers, router, setup.inherited()))
                .orElse(null);
        setup.share().addStores(1);
    }

    /** Once the group's services are connected, and its slots recovered. */
    void start() {
        if (dispatcher != null) {
            dispatcher.start();
        }
        store.world().loop().execute(this::upkeep);
    }

    /** @param writing whether the log is busy anyway, so that housekeeping costs no entry of its own */
    void seal(boolean writing) {
        if (dispatcher != null) {
            dispatcher.seal();
        }
        if (writing || store.hasChangedCells()) {
            wake();
            outbox.trim();
            store.header().saveClockAfter(CLOCK_AGE_WHEN_BUSY);
        }
        store.seal();
    }

    DroppedWork.Part asPart() {
        return new DroppedWork.Part(store, inbox, outbox, Optional.ofNullable(dispatcher));
    }

    /** If this service has the rules for it. The others are one store of each of the shard's other groups. */
    void startRecovery(List<StoreId> others, LeaderRouter router, boolean coldStart) {
        if (store.service().recovery().orElse(null) instanceof RecoveryRules rules) {
            recovery = new ShardRecovery(store, rules, ledgers, records, others, router);
            recovery.start(coldStart);
        }
    }

    void take(RecoveryReply reply) {
        if (recovery != null) {
            recovery.take(reply);
        }
    }

    boolean hasCallsInFlight() {
        return dispatcher != null && dispatcher.hasCallsInFlight();
    }

    /** Throws if the store's rows can't be read. */
    List<OldestWork> oldestWork() {
        List<OldestWork> oldest = new ArrayList<>(dispatcher == null ? List.of() : dispatcher.oldestCalls());
        rowAges.forEach(ages -> ages.look(store.rows(), store.elapsedMillis()).ifPresent(oldest::add));
        pieces.addOldestTimeout(oldest);
        return oldest;
    }

    boolean hasProvider() {
        return dispatcher != null;
    }

    void deposed() {
        store.share().addStores(-1);
        if (dispatcher != null) {
            dispatcher.deposed();
        }
    }

    Dispatcher dispatcher() {
        if (dispatcher == null) {
            throw new IllegalStateException(store.id() + " has no provider");
        }
        return dispatcher;
    }

    @Override
    public void publish(Message event) {
        outbox.add(event);
    }

    @Override
    public void redeliver(Envelope event) {
        inbox.handleAgain(event, 0);
    }

    @Override
    public void defer(Message event) {
        inbox.defer(event);
    }

    @Override
    public boolean isRetrying(ByteString subject, Set<Integer> types) {
        return inbox.isRetrying(subject, types);
    }

    @Override
    public void check(Call call) {
        dispatcher().check(call);
    }

    @Override
    public void call(Slot subject, Call call) {
        dispatcher().add(subject, call);
    }

    @Override
    public void withdrawCall(Slot subject) {
        dispatcher().withdraw(subject);
    }

    /** Returns whether it has more to do at once. */
    private boolean work() {
        pieces.begin(periodNanos);
        outbox.upkeep();
        if (store.backpressure().isFlowing()) {
            store.service().prune(pieces);
        }
        if (!store.backpressure().hasRoom()) {
            return false;
        }
        if (Feature.SEALED_FILES.isOnAt(store.world().clusterVersion().getAsInt())) {
            store.cutIfDue();
        }
        boolean busy = store.service().upkeep(pieces);
        busy |= inbox.retryFailed();

        busy |= dispatcher != null && dispatcher.upkeep();
        return busy;
    }

    private void upkeep() {
        if (!store.isCurrent()) {
            return;
        }
        store.fence().upkeep();
        store.fence().learnAdapters(store.world().clusterVersion().getAsInt());
        dormancy = null;
        if (written) {
            written = false;
            writtenMillis = store.elapsedMillis();
        }
        boolean dormant = isDormant();
        store.header().saveClockAfter(dormant ? CLOCK_AGE_WHEN_DORMANT : CLOCK_AGE_WHEN_IDLE);
        if (recovery != null) {
            recovery.upkeep();
        }
        if (dispatcher != null && !store.fence().isWorking()) {
            dispatcher.standStill();
        }
        boolean busy = store.fence().isWorking() && work();
        // On a common beat, so that an idle node wakes once for all its stores.
        Loop loop = store.world().loop();
        long period = (dormant ? DORMANT_UPKEEP_PERIOD : UPKEEP_PERIOD).toNanos();
        long wait = busy
                ? BUSY_UPKEEP_PERIOD.toNanos() * store.share().stores()
                : period - Math.floorMod(loop.nanoTime(), period);
        periodNanos = busy ? wait : UPKEEP_PERIOD.toNanos();
        Loop.Timer next = loop.schedule(Duration.ofNanos(wait), this::upkeep);
        dormancy = dormant && !busy ? next : null;
    }

    private boolean isDormant() {
        return store.elapsedMillis() - writtenMillis >= DORMANT_AFTER.toMillis()
                && store.fence().isWorking()
                && store.header().trimmed() == store.header().lastBatch()
                && (dispatcher == null || dispatcher.isIdle())
                && store.attemptPiece(store.service()::isAtRest).orElse(false);
    }

    private void wake() {
        written = true;
        if (dormancy != null) {
            dormancy.cancel();
            dormancy = null;
            store.world().loop().execute(this::upkeep);
        }
    }
}
