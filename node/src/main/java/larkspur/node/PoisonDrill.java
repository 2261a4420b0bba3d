package larkspur.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import larkspur.events.OrderRef;
import larkspur.rules.Caller;
import larkspur.rules.Notice;
import larkspur.rules.Transaction;
import larkspur.rules.v1.Call;
import larkspur.rules.v1.Envelope;
import larkspur.rules.v1.OutageClock;
import larkspur.rules.v1.Verdict;

/** A service with a planted bug, so that operators can rehearse poison: it throws on one customer's events. */
record PoisonDrill(Caller service, String customer) implements Caller {
    @Override
    public void onEvent(Transaction tx, Notice event) {
        service.onEvent(tx, event);
        if (new OrderRef(event.subject()).customer().equals(customer)) {
            throw new IllegalStateException("a drill: this node was started with --drill-poison-customer");
        }
    }

    @Override
    public String name() {
        return service.name();
    }

    @Override
    public int number() {
        return service.number();
    }

    @Override
    public Set<Integer> publishes() {
        return service.publishes();
    }

    @Override
    public Set<Integer> reactsTo() {
        return service.reactsTo();
    }

    @Override
    public void onParked(Transaction tx, Envelope event, String error) {
        service.onParked(tx, event, error);
    }

    @Override
    public String forwardOperation() {
        return service.forwardOperation();
    }

    @Override
    public List<String> followUpOperations() {
        return service.followUpOperations();
    }

    @Override
    public void onVerdict(Transaction tx, Call call, Verdict verdict) {
        service.onVerdict(tx, call, verdict);
    }

    @Override
    public void onInvalid(Transaction tx, Call call, String error) {
        service.onInvalid(tx, call, error);
    }

    @Override
    public void onAbandoned(Transaction tx, Call call, String error) {
        service.onAbandoned(tx, call, error);
    }

    @Override
    public void onDelayed(Transaction tx, Call call, Duration failingFor, Duration nextAttemptIn) {
        service.onDelayed(tx, call, failingFor, nextAttemptIn);
    }

    @Override
    public void onOutage(Transaction tx, OutageClock clock) {
        service.onOutage(tx, clock);
    }

    @Override
    public void onUnusable(Transaction tx, Call call, String error) {
        service.onUnusable(tx, call, error);
    }

    @Override
    public void onExpired(Transaction tx, Call call) {
        service.onExpired(tx, call);
    }

    @Override
    public Optional<Call> reconcile(Transaction tx, Call call, List<Verdict> verdicts) {
        return service.reconcile(tx, call, verdicts);
    }
}
