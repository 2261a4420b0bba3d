package larkspur.engine.recovery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.Failures;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.RecoveryReply;
import larkspur.engine.v1.RecoveryRequest;
import larkspur.engine.v1.SagaMessage;
import larkspur.spi.RecoveryRow;
import larkspur.spi.RecoveryRules;
import larkspur.spi.Transaction;
import larkspur.spi.v1.RecoveryReport.Phase;
import larkspur.spi.v1.StoredRecovery;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a shard's recovery, and its ways to wait, write and ask. Nothing that it has scheduled runs once it has ended, so a
 * step gives up by ending it, and the next run starts over.
 */
final class Run {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);

    /** Before a request that has failed or gone unanswered is made again. */
    static final Duration RETRY = Duration.ofMillis(500);

    final ServiceStore store;
    final RecoveryRules rules;
    /** Payment's provider, and then the warehouse. */
    final List<LedgerSource> providers;

    final OutsideRecords records;
    /** One store of each of the shard's groups. This leader's own group is last. */
    final List<StoreId> groups;

    /** A cluster version that the subjects' calls show, or 0. It stands in for the mark that release 0.6.0 did not leave. */
    int shownVersion;

    private final LeaderRouter router;
    private final Map<Long, Consumer<RecoveryReply>> asked = new HashMap<>();
    private boolean ended;

    Run(
            ServiceStore store,
            RecoveryRules rules,
            List<LedgerSource> providers,
            OutsideRecords records,
            List<StoreId> groups,
            LeaderRouter router) {
        this.store = store;
        this.rules = rules;
        this.providers = providers;
        this.records = records;
        this.groups = groups;
        this.router = router;
    }

    /** Does the work for one item after another, and then goes on with all their results. */
    static <T, R> void inTurn(List<T> items, BiConsumer<T, Consumer<R>> work, Consumer<List<R>> then) {
        inTurn(items, work, new ArrayList<>(), then);
    }

    private static <T, R> void inTurn(
            List<T> items, BiConsumer<T, Consumer<R>> work, List<R> results, Consumer<List<R>> then) {
        if (results.size() == items.size()) {
            then.accept(results);
        } else {
            work.accept(items.get(results.size()), result -> {
                results.add(result);
                inTurn(items, work, results, then);
            });
        }
    }

    boolean isLive() {
        return !ended && store.isCurrent();
    }

    void end() {
        ended = true;
    }

    void startOver(String why) {
        LOG.warn("The recovery of shard {} starts over: {}", store.id().shard(), why);
        waitFor(why);
        after(RETRY, this::end);
    }

    <T> Consumer<T> whileLive(Consumer<T> task) {
        return value -> {
            if (isLive()) {
                task.accept(value);
            }
        };
    }

    void after(Duration wait, Runnable task) {
        store.world().loop().schedule(wait, whileLive(task));
    }

    void whenCommitted(Runnable task) {
        store.whenCommitted(whileLive(task));
    }

    void whenRoom(Runnable task) {
        store.backpressure().whenRoom(whileLive(task));
    }

    /** Runs one transaction once there is room for it, and lets the loop do other work before it goes on with the result. */
    <T> void write(Function<Transaction, T> rule, Consumer<T> then) {
        whenRoom(() -> {
            List<T> result = new ArrayList<>(1);
            RuntimeException failure = store.attempt(tx -> result.add(rule.apply(tx)));
            if (failure == null) {
                store.world().loop().execute(whileLive(() -> then.accept(result.getFirst())));
            } else {
                waitFor("a rule has failed: " + Failures.describe(failure));
                after(RETRY, () -> write(rule, then));
            }
        });
    }

    StoredRecovery row() {
        return RecoveryRow.read(store.rows());
    }

    void changeRow(Consumer<StoredRecovery.Builder> change) {
        RecoveryRow.change(store.rows(), change);
    }

    void enter(Phase phase) {
        changeRow(row -> row.getReportBuilder().setPhase(phase).clearReason());
    }

    /** Ends the run, and the operator's request with it. */
    void finish(Phase phase, String reason) {
        changeRow(row -> row.clearAsked().getReportBuilder().setPhase(phase).setReason(reason));
        end();
    }

    /** Tells the operator why the run waits, or with "" that it no longer does. */
    void waitFor(String reason) {
        if (!reason.equals(row().getReport().getReason())) {
            changeRow(row -> row.getReportBuilder().setReason(reason));
        }
    }

    void askAll(RecoveryRequest.Builder request, Consumer<List<RecoveryReply>> then) {
        inTurn(groups, (group, next) -> ask(group, request, next), then);
    }

    /** Asks until the group's leader has answered. */
    void ask(StoreId group, RecoveryRequest.Builder request, Consumer<RecoveryReply> then) {
        long id = store.world().random().nextLong();
        asked.put(id, then);
        send(group, request.clone().setId(id).setAsker(store.id().service()).build());
    }

    void take(RecoveryReply reply) {
        Consumer<RecoveryReply> then = asked.remove(reply.getId());
        if (then != null && isLive()) {
            then.accept(reply);
        }
    }

    private void send(StoreId group, RecoveryRequest request) {
        router.send(
                router.leadership(group).node(), group, SagaMessage.newBuilder().setRecoveryRequest(request));
        after(RETRY, () -> {
            if (asked.containsKey(request.getId())) {
                waitFor("the leader of " + group + " has not answered");
                router.doubt(group);
                send(group, request);
            }
        });
    }

    private Runnable whileLive(Runnable task) {
        return () -> {
            if (isLive()) {
                task.run();
            }
        };
    }

    int shardCount() {
        return router.shardMap().count();
    }
}
