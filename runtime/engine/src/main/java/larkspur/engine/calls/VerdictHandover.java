package larkspur.engine.calls;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import larkspur.engine.calls.Provider.Answer;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.Bequest;
import larkspur.engine.v1.SagaMessage;
import larkspur.platform.Loop;

/**
 * A term's requests that still wait for the provider. Once the term is over their answers go to the store's replicas, where the
 * next leader finds them in its {@link InheritedVerdicts} and need not look them up.
 */
final class VerdictHandover {
    static final Duration PERIOD = Duration.ofMillis(50);
    /** A call that takes longer is probably hanging. */
    private static final int PERIODS = 60;

    private final Loop loop;
    private final LeaderRouter router;
    private final StoreId store;
    private final Set<Long> awaited = new HashSet<>();
    private final Bequest.Builder news = Bequest.newBuilder();
    private boolean executing;

    VerdictHandover(Loop loop, LeaderRouter router, StoreId store) {
        this.loop = loop;
        this.router = router;
        this.store = store;
    }

    void answered(long task, Answer answer) {
        if (executing && awaited.remove(task)) {
            Bequest.Ending.Builder ending = news.addEndedBuilder().setTask(task);
            if (answer instanceof Provider.Decided decided) {
                ending.setVerdict(decided.verdict());
            }
        }
    }

    /** The term is over, with these tasks' requests unanswered. */
    void begin(List<Long> tasks) {
        if (!tasks.isEmpty()) {
            awaited.addAll(tasks);
            news.addAllAwaited(tasks);
            tell(PERIODS);
        }
    }

    /** Sends a message even with no new verdict, since the next leader stops waiting when the messages stop. */
    private void tell(int periodsLeft) {
        router.sendToReplicas(store, SagaMessage.newBuilder().setBequest(news));
        news.clear();
        executing = periodsLeft > 0 && !awaited.isEmpty();
        if (executing) {
            loop.schedule(PERIOD, () -> tell(periodsLeft - 1));
        }
    }
}
