package larkspur.verify.gather;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.verify.evidence.Sighting;

/**
 * The closing look at the cluster. Each customer's list is walked to its end, which finds the orders that no answer named,
 * and each order that it doesn't show at rest is read until it is, or patience runs out.
 */
final class Audit {
    /** A list's entry is the whole order, as sure as a read. A sample shows that ids still lead to their orders too. */
    private static final int ALSO_READ_ONE_IN = 16;

    private final Storefront storefront;
    private final Patience patience;
    private final int requestsAtOnce;
    private final Consumer<Exchange> record;

    Audit(Storefront storefront, Patience patience, int requestsAtOnce, Consumer<Exchange> record) {
        this.storefront = storefront;
        this.patience = patience;
        this.requestsAtOnce = requestsAtOnce;
        this.record = record;
    }

    /** Takes the ids that the history showed, by customer, and adds those that only the lists show. */
    void run(Map<String, Set<String>> idsByCustomer) throws IOException, InterruptedException {
        Collection<Sighting> moving = new ConcurrentLinkedQueue<>();
        Parallel.each(idsByCustomer.entrySet(), requestsAtOnce, customer -> {
            List<Exchange> pages = storefront.list(customer.getKey());
            pages.forEach(record);
            customer.getValue().addAll(idsIn(pages));
            Set<String> atRest = new HashSet<>();
            for (Exchange page : pages) {
                page.getOrdersList().stream()
                        .filter(order -> new Sighting(order, page).isAtRest())
                        .forEach(order -> atRest.add(order.getId()));
            }
            for (String id : customer.getValue()) {
                if (atRest.contains(id) && id.hashCode() % ALSO_READ_ONE_IN != 0) {
                    continue;
                }
                Exchange read = storefront.read(customer.getKey(), id);
                record.accept(read);
                if (read.getOrdersCount() > 0 && !sighting(read).isAtRest()) {
                    moving.add(sighting(read));
                }
            }
        });
        while (moving.stream().anyMatch(patience::lastsFor)) {
            Thread.sleep(Patience.POLL);
            List<Sighting> round = List.copyOf(moving);
            moving.clear();
            Parallel.each(round, requestsAtOnce, before -> lookAgain(before, moving));
        }
        moving.forEach(last -> record.accept(last.via()));
    }

    /** Leaves out another customer's order, which is a finding of its own. */
    static Set<String> idsIn(List<Exchange> exchanges) {
        Set<String> ids = new HashSet<>();
        for (Exchange exchange : exchanges) {
            for (SeenOrder order : exchange.getOrdersList()) {
                if (order.getCustomer().equals(exchange.getCustomer())) {
                    ids.add(order.getId());
                }
            }
        }
        return ids;
    }

    /** Only a change is recorded, so waiting adds little to the evidence. */
    private void lookAgain(Sighting before, Collection<Sighting> moving) throws IOException, InterruptedException {
        Exchange read = storefront.read(
                before.via().getCustomer(), before.via().getRead().getOrderId());
        if (!read.getOrdersList().equals(before.via().getOrdersList())) {
            record.accept(read);
        }
        if (read.getOrdersCount() > 0) {
            patience.saw(before, sighting(read));
            if (!sighting(read).isAtRest()) {
                moving.add(sighting(read));
            }
        }
    }

    private static Sighting sighting(Exchange read) {
        return new Sighting(read.getOrders(0), read);
    }
}
