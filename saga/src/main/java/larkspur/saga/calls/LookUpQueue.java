package larkspur.saga.calls;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import larkspur.rules.Subject;
import larkspur.rules.v1.Verdict;
import larkspur.saga.transactions.ServiceStore;
import larkspur.saga.transactions.Slot;

/** The look-ups that a service has asked for. They are only in memory, since the service asks again for what it still needs. */
public final class LookUpQueue {
    /** Waiting or under way. At a provider's usual latency this many already make a thousand a second. */
    private static final int MOST = 1024;

    private record Wanted(ByteString subject, String traceparent, long token) {}

    private final ServiceStore store;
    private final List<LedgerSource> sources;
    private final Set<ByteString> subjects = new HashSet<>();
    private final Queue<Wanted> waiting = new ArrayDeque<>();

    public LookUpQueue(ServiceStore store, List<LedgerSource> sources) {
        this.store = store;
        this.sources = sources;
    }

    public void add(Slot subject, long token) {
        if (sources.isEmpty()) {
            throw new IllegalStateException(store.id() + " has no provider to look up at");
        }
        if (subjects.size() < MOST && subjects.add(subject.key())) {
            waiting.add(new Wanted(subject.key(), subject.traceparent(), token));
            startWaiting();
        }
    }

    public void startWaiting() {
        while (!waiting.isEmpty()) {
            LookUp lookUp = LookUp.tryAcquire(sources);
            if (lookUp == null) {
                return;
            }
            Wanted wanted = waiting.remove();
            Subject subject = new Subject(wanted.subject());
            subject.learn(ByteString.EMPTY, wanted.traceparent());
            lookUp.run(subject, answer -> finish(wanted, answer));
        }
    }

    private void finish(Wanted wanted, Provider.Answer answer) {
        if (store.isCurrent() && answer instanceof Provider.Listed(List<Verdict> verdicts)) {
            store.backpressure().whenRoom(() -> {
                subjects.remove(wanted.subject());
                store.attempt(
                        tx -> store.service().onLookedUp(tx, tx.subject(wanted.subject()), wanted.token(), verdicts));
                startWaiting();
            });
        } else {
            subjects.remove(wanted.subject());
        }
    }
}
