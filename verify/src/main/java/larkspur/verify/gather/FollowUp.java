package larkspur.verify.gather;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.v1.Call;

/**
 * Looks again at the few orders whose ledger lines and audit don't yet make a whole: one that only a ledger names, or one
 * with an undo on its way that its status doesn't show. The order is always read first and its lines fetched second, so the
 * ledger is never older than the status that it must bear out.
 */
final class FollowUp {
    private final Storefront storefront;
    private final List<Ledger> ledgers;
    private final Patience patience;

    FollowUp(Storefront storefront, List<Ledger> ledgers, Patience patience) {
        this.storefront = storefront;
        this.ledgers = ledgers;
        this.patience = patience;
    }

    /** An order that the audit left open has had all the waiting that it gets. */
    static boolean isOwed(OrderEvidence order) {
        Sighting end = order.end();
        return end == null ? order.sightings().isEmpty() : end.isFinal() && !order.isAtRest();
    }

    /** Adds its reads to the audit, and brings the order's calls up to date. */
    void run(OrderEvidence order, List<Exchange> audit, List<Call> calls) throws IOException, InterruptedException {
        List<Call> lines = order.calls();
        while (true) {
            Exchange read = storefront.read(order.customer(), order.id());
            Sighting end = read.getOrdersCount() == 0 ? null : new Sighting(read.getOrders(0), read);
            if (end != null && !isAtRest(order, end, lines)) {
                lines = new ArrayList<>();
                for (Ledger ledger : ledgers) {
                    lines.addAll(ledger.callsOf(order.id()));
                }
            }
            if (end == null || isAtRest(order, end, lines) || !patience.lastsFor(end)) {
                audit.add(read);
                calls.removeIf(call -> call.getOrder().equals(order.id()));
                calls.addAll(lines);
                return;
            }
            Thread.sleep(Patience.POLL);
        }
    }

    private static boolean isAtRest(OrderEvidence order, Sighting end, List<Call> calls) {
        return OrderEvidence.of(order.customer(), order.id(), List.of(end), end, calls)
                .isAtRest();
    }
}
