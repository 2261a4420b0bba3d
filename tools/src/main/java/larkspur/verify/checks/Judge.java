package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P21;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.verify.evidence.CustomerEvidence;
import larkspur.verify.evidence.Intent;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Walk;

/**
 * Applies every check to customers, one at a time and in any order, and keeps only counts. For one thread: judges that
 * shared out the customers add up their tallies.
 */
public final class Judge {
    private final Terms terms;
    private final Tally tally;
    private final Findings findings;
    private final Stock stock;

    public Judge(Terms terms) {
        this(terms, new Tally());
    }

    private Judge(Terms terms, Tally tally) {
        this.terms = terms;
        this.tally = tally;
        this.findings = tally.findings;
        this.stock = new Stock(terms.stock(), tally.sales);
        terms.replayAllMicros().forEach(tally.unreached::replayed);
    }

    /** For a caller that sets some findings aside, since the first few could then hide a later one. */
    public static Judge reportingTo(Consumer<Finding> listener, Terms terms) {
        return new Judge(terms, new Tally(listener));
    }

    public void judge(CustomerEvidence evidence) {
        CustomerEvidence customer = terms.recoveries().present(evidence.customer()) == 0 ? evidence : mended(evidence);
        for (OrderEvidence order : customer.orders()) {
            Terms own = terms.of(order);
            tally.census.count(order, "missing");
            Durability.check(order, findings);
            OneOrder.check(order, findings);
            checkAnswers(order);
            AtMostOnce.check(order, own, findings);
            Replays.check(order, own, tally.unreached, findings);
            Settling.check(order, own, findings);
            Cancellations.check(order, findings);
            Waits.check(order, own, findings);
            OpenWaits.check(order, own, findings);
            Amendments.check(order, own, findings);
            Refunds.check(order, own, findings);
            Shipments.check(order, terms, findings);
            new Lines(order, findings).check();
            Checkouts.check(order, own, findings);
            RightThings.check(customer, order, own, findings);
            stock.check(order, own, findings);
        }
        Map<String, List<OrderEvidence>> ordersByKey = customer.ordersByKey();
        for (Intent intent : customer.intents()) {
            List<OrderEvidence> orders = ordersByKey.getOrDefault(intent.key(), List.of());
            OneOrder.check(customer.customer(), intent, orders, findings);
            AtMostOnce.checkKey(orders, findings);
            Refusals.check(intent, orders, terms, findings);
        }
        new Claims(customer, ordersByKey, terms, findings).check();
        Erasures.check(customer, terms, findings);
        List<Walk> walks = Walk.in(customer.exchanges());
        Visibility.check(customer, walks, terms, findings);
        ApiRules.check(customer, walks, terms, findings);
        tally.backlog.check(customer, terms, findings);
    }

    /** P21, as far as a provider's own count shows it. */
    public void judgeProvider(String name, long collapses) {
        findings.count(P21, 1);
        if (collapses > 0) {
            findings.flag(P21, "the %s simulator collapsed under its callers %d times".formatted(name, collapses));
        }
    }

    public Tally tally() {
        return tally;
    }

    /** For a judge that has seen all customers. */
    public Findings conclude() {
        return tally.conclude(terms.clockError(), terms.backlogLimit());
    }

    public Census census() {
        return tally.census;
    }

    /** What was said of an order that is left out still had to be true. */
    private CustomerEvidence mended(CustomerEvidence customer) {
        Restores restores = new Restores(terms.recoveries(), tally.backups);
        List<OrderEvidence> leftOut = Stream.concat(
                        restores.lost(customer).stream(), restores.displaced(customer).stream())
                .toList();
        for (OrderEvidence order : leftOut) {
            tally.census.count(order, "lost_in_restore");
            checkAnswers(order);
        }
        return restores.mend(customer, leftOut);
    }

    private void checkAnswers(OrderEvidence order) {
        Terms own = terms.of(order);
        Forward.check(order, own, findings);
        Waiting.check(order, own, findings);
        Honesty.check(order, own, findings);
        ApiRules.check(order, findings);
    }
}
