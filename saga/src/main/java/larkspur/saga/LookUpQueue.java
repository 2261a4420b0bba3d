package larkspur.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Verdict;
import larkspur.saga.Participant.LedgerSource;

/** The look-ups that a service has asked for. They are only in memory, since the service asks again for what it still needs. */
final class LookUpQueue {
    /** Waiting or under way. At a provider's usual latency this many already make a thousand a second. */
    private static final int MOST = 1024;

    private final Reign reign;
    private final List<LedgerSource> sources;
    private final Set<ByteString> subjects = new HashSet<>();
    private final Queue<Call> waiting = new ArrayDeque<>();

    LookUpQueue(Reign reign, List<LedgerSource> sources) {
        this.reign = reign;
        this.sources = sources;
    }

    void add(Call call) {
        if (sources.isEmpty()) {
            throw new IllegalStateException(reign.id() + " has no provider to look up at");
        }
        if (subjects.size() < MOST && subjects.add(call.getSubject())) {
            waiting.add(call);
            startWaiting();
        }
    }

    void startWaiting() {
        while (!waiting.isEmpty()) {
            LookUp lookUp = LookUp.tryAcquire(sources);
            if (lookUp == null) {
                return;
            }
            Call call = waiting.remove();
            lookUp.run(call, answer -> finish(call, answer));
        }
    }

    private void finish(Call call, Provider.Answer answer) {
        if (reign.isCurrent() && answer instanceof Provider.Listed(List<Verdict> verdicts)) {
            reign.backpressure().whenRoom(() -> {
                subjects.remove(call.getSubject());
                reign.attempt(tx -> reign.service().onLookedUp(tx, call, verdicts));
                startWaiting();
            });
        } else {
            subjects.remove(call.getSubject());
        }
    }
}
