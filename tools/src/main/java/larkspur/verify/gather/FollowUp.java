package larkspur.verify.gather;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.ReturnedRefunds;
import larkspur.verify.evidence.Sighting;

/**
 * Looks again at the few orders of a slice whose ledger lines and audit don't yet make a whole: one that no list showed, or
 * one with an undo on its way that its status doesn't show. The order is always read first and its lines fetched second, so the
 * ledger is never older than the status that it must bear out.
 */
final class FollowUp {
    private static final int LEDGER_REQUESTS_AT_ONCE = 4;

    private record Dossier(
            String customer, List<Exchange> history, List<Exchange> audit, List<Owed> owed, List<Call> otherCalls) {}

    private final class Owed {
        final String customer;
        final String id;
        List<Call> calls;
        Exchange read = Exchange.getDefaultInstance();

        Owed(OrderEvidence order) {
            customer = order.customer();
            id = order.id();
            calls = order.calls();
        }

        /** True also if there is no such order. */
        boolean isSettled() {
            if (read.getOrdersCount() == 0) {
                return true;
            }
            Sighting end = Audit.sighting(read);
            return isAtRest(OrderEvidence.of(customer, id, List.of(end), end, calls, 0), end);
        }
    }

    private final Storefront storefront;
    private final List<Ledger> ledgers;
    private final Patience patience;
    private final Timeline timeline;
    private final ReturnedRefunds returnedRefunds;
    private final List<Dossier> dossiers = new ArrayList<>();

    FollowUp(
            Storefront storefront,
            List<Ledger> ledgers,
            Patience patience,
            Timeline timeline,
            ReturnedRefunds returnedRefunds) {
        this.returnedRefunds = returnedRefunds;
        this.timeline = timeline;
        this.storefront = storefront;
        this.ledgers = ledgers;
        this.patience = patience;
    }

    /** Keeps the customer for {@link #run} if any of their orders is owed a look. */
    boolean takes(CustomerEvidence evidence, List<Exchange> history, List<Exchange> audit) {
        if (evidence.orders().stream().noneMatch(this::isOwed)) {
            return false;
        }
        Dossier dossier = new Dossier(evidence.customer(), history, audit, new ArrayList<>(), new ArrayList<>());
        for (OrderEvidence order : evidence.orders()) {
            if (isOwed(order)) {
                dossier.owed.add(new Owed(order));
            } else {
                dossier.otherCalls.addAll(order.calls());
            }
        }
        dossiers.add(dossier);
        return true;
    }

    /** The evidence of the customers that it took, brought up to date. */
    List<CustomerEvidence> run() throws IOException, InterruptedException {
        List<Owed> open = new ArrayList<>();
        dossiers.forEach(dossier -> open.addAll(dossier.owed));
        while (!open.isEmpty()) {
            open.forEach(order -> storefront.read(order.customer, order.id, read -> order.read = read));
            storefront.finish();
            open.removeIf(Owed::isSettled);
            Parallel.each(open, LEDGER_REQUESTS_AT_ONCE, this::fetchCalls);
            open.removeIf(order -> order.isSettled() || !patience.lastsFor(Audit.sighting(order.read)));
            if (!open.isEmpty()) {
                Thread.sleep(Patience.POLL);
            }
        }
        return dossiers.stream().map(this::evidence).toList();
    }

    /** An order that the audit left open has had all the waiting that it gets. One without an id can't be asked for. */
    private boolean isOwed(OrderEvidence order) {
        Sighting end = order.end();
        return !order.id().isEmpty() && (end == null || (end.isFinal() && !isAtRest(order, end)));
    }

    /** The nodes look for returned refunds only once a minute. */
    private boolean isAtRest(OrderEvidence order, Sighting end) {
        return order.isAtRest() && returnedRefunds.unnoticedBy(end.order()).isEmpty();
    }

    private void fetchCalls(Owed order) throws IOException {
        order.calls = new ArrayList<>();
        for (Ledger ledger : ledgers) {
            order.calls.addAll(ledger.callsOf(order.customer, order.id));
        }
    }

    private CustomerEvidence evidence(Dossier dossier) {
        List<Exchange> audit = new ArrayList<>(dossier.audit);
        List<Call> calls = new ArrayList<>(dossier.otherCalls);
        for (Owed order : dossier.owed) {
            audit.add(order.read);
            calls.addAll(order.calls);
        }
        return timeline.evidence(dossier.customer, dossier.history, audit, calls);
    }
}
