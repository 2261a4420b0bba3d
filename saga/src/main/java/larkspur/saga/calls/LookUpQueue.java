package larkspur.saga.calls;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import larkspur.rules.Subject;
import larkspur.rules.v1.Verdict;
import larkspur.saga.gate.Gate;
import larkspur.saga.gate.Gate.Lane;
import larkspur.saga.transactions.ServiceStore;
import larkspur.saga.transactions.Slot;

/**
 * The look-ups that a service has asked for. They are only in memory, since the service asks again for what it still needs. It asks
 * often, so a subject whose look-up has failed must rest first, and then takes a lane in which it holds up no other.
 */
public final class LookUpQueue {
    /** Waiting or under way, in each lane. At a provider's usual latency this many already make a thousand a second. */
    private static final int MOST = 1024;

    /** Past this, all are forgotten, which costs each of them one early try. */
    private static final int MOST_FAILING = 16 * MOST;

    private static final long FIRST_REST_MILLIS = 500;
    private static final int MOST_DOUBLINGS = 3;

    private record Failing(int tries, int throttles, long restsUntilMillis) {}

    private record Wanted(ByteString subject, String traceparent, long token, int throttles) {}

    private final ServiceStore store;
    private final List<LedgerSource> sources;
    private final Map<ByteString, Failing> failing = new HashMap<>();
    private final Line fresh = new Line(Lane.READ);
    private final Line repeated = new Line(Lane.SECOND);
    private boolean lastFailed;
    private boolean polling;

    public LookUpQueue(ServiceStore store, List<LedgerSource> sources) {
        this.store = store;
        this.sources = sources;
    }

    public void add(Slot subject, long token) {
        if (sources.isEmpty()) {
            throw new IllegalStateException(store.id() + " has no provider to look up at");
        }
        Failing before = failing.get(subject.key());
        if (before == null) {
            fresh.add(new Wanted(subject.key(), subject.traceparent(), token, 0));
        } else if (store.elapsedMillis() >= before.restsUntilMillis()) {
            repeated.add(new Wanted(subject.key(), subject.traceparent(), token, before.throttles()));
        }
    }

    public void startWaiting() {
        fresh.startWaiting();
        repeated.startWaiting();
    }

    /** Whether a look-up that is asked for now is unlikely to be answered soon. */
    boolean isStalled() {
        return lastFailed || LookUp.isHeldBack(sources);
    }

    /** A gate keeps no turn for a caller that asks seldom, so a backlog of calls would take all of a scarce rate. */
    private void poll() {
        if (polling || LookUp.isHeldBack(sources)) {
            return;
        }
        polling = true;
        store.world().loop().schedule(Dispatcher.GATE_POLL, () -> {
            polling = false;
            if (store.isCurrent()) {
                startWaiting();
            }
        });
    }

    private void rest(Wanted wanted, boolean throttled) {
        if (failing.size() >= MOST_FAILING) {
            failing.clear();
        }
        Failing before = failing.get(wanted.subject());
        int tries = before == null ? 0 : before.tries();
        long restMillis = FIRST_REST_MILLIS << Math.min(tries, MOST_DOUBLINGS);
        failing.put(
                wanted.subject(),
                new Failing(tries + 1, throttled ? wanted.throttles() + 1 : 0, store.elapsedMillis() + restMillis));
    }

    /** The look-ups of one lane. */
    private final class Line {
        private final Lane lane;
        private final Set<ByteString> subjects = new HashSet<>();
        private final Queue<Wanted> waiting = new ArrayDeque<>();

        Line(Lane lane) {
            this.lane = lane;
        }

        void add(Wanted wanted) {
            if (subjects.size() < MOST && subjects.add(wanted.subject())) {
                waiting.add(wanted);
                startWaiting();
            }
        }

        void startWaiting() {
            while (!waiting.isEmpty()) {
                LookUp lookUp =
                        LookUp.tryAcquire(sources, lane, waiting.element().throttles());
                if (lookUp == null) {
                    poll();
                    return;
                }
                Wanted wanted = waiting.remove();
                Subject subject = new Subject(wanted.subject());
                subject.learn(ByteString.EMPTY, wanted.traceparent());
                lookUp.run(subject, answer -> finish(wanted, answer));
            }
        }

        private void finish(Wanted wanted, Provider.Answer answer) {
            if (!store.isCurrent()) {
                return;
            }
            lastFailed = CallAttempt.resultOf(answer) == Gate.Result.FAILED;
            if (answer instanceof Provider.Listed(List<Verdict> verdicts, List<Verdict> _)) {
                store.backpressure().whenRoom(() -> {
                    subjects.remove(wanted.subject());
                    failing.remove(wanted.subject());
                    store.attempt(tx ->
                            store.service().onLookedUp(tx, tx.subject(wanted.subject()), wanted.token(), verdicts));
                    startWaiting();
                });
            } else {
                subjects.remove(wanted.subject());
                rest(wanted, answer instanceof Provider.Throttled);
            }
        }
    }
}
