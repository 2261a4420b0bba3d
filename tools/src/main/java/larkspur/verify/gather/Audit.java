package larkspur.verify.gather;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Buckets;
import larkspur.verify.evidence.Sighting;

/**
 * The closing look at one slice of customers. Each list is walked to its end, which finds the orders that no answer named,
 * and each order that it doesn't show at rest is read until it is, or patience runs out.
 */
final class Audit {
    /** A list's entry is the whole order, as sure as a read. A sample shows that ids still lead to their orders too. */
    private static final int ALSO_READ_ONE_IN = 16;

    private record Placed(int bucket, String customer) {}

    private final Storefront storefront;
    private final Patience patience;
    private final Consumer<Exchange> record;
    private final List<Sighting> moving = new ArrayList<>();

    Audit(Storefront storefront, Patience patience, Consumer<Exchange> record) {
        this.storefront = storefront;
        this.patience = patience;
        this.record = record;
    }

    void run(Collection<String> customers) throws IOException, InterruptedException {
        // A store keeps its rows in this order, so a node reads each block of its disk once.
        customers.stream()
                .map(customer -> new Placed(Buckets.of(customer), customer))
                .sorted(Comparator.comparingInt(Placed::bucket)
                        .thenComparing(Placed::customer)
                        .reversed())
                .forEach(placed -> walk(placed.customer, "", new HashSet<>()));
        storefront.finish();
        while (moving.stream().anyMatch(patience::lastsFor)) {
            Thread.sleep(Patience.POLL);
            moving.forEach(this::lookAgain);
            moving.clear();
            storefront.finish();
        }
        moving.forEach(last -> record.accept(last.via()));
    }

    /** A cursor that comes round again ends the walk, whose repeats the checks then find. */
    private void walk(String customer, String cursor, Set<String> cursors) {
        storefront.page(customer, cursor, page -> {
            record.accept(page);
            for (SeenOrder order : page.getOrdersList()) {
                // Another customer's order is a finding of its own.
                if (order.getCustomer().equals(customer)
                        && !order.getId().isEmpty()
                        && (!new Sighting(order, page).isAtRest()
                                || order.getId().hashCode() % ALSO_READ_ONE_IN == 0)) {
                    look(customer, order.getId());
                }
            }
            if (!page.getNextCursor().isEmpty() && cursors.add(page.getNextCursor())) {
                walk(customer, page.getNextCursor(), cursors);
            }
        });
    }

    private void look(String customer, String id) {
        storefront.read(customer, id, read -> {
            record.accept(read);
            if (read.getOrdersCount() > 0 && !sighting(read).isAtRest()) {
                moving.add(sighting(read));
            }
        });
    }

    /** Only a change is recorded, so waiting adds little to the evidence. */
    private void lookAgain(Sighting before) {
        storefront.read(before.via().getCustomer(), before.via().getRead().getOrderId(), read -> {
            if (!read.getOrdersList().equals(before.via().getOrdersList())) {
                record.accept(read);
            }
            if (read.getOrdersCount() > 0) {
                patience.saw(before, sighting(read));
                if (!sighting(read).isAtRest()) {
                    moving.add(sighting(read));
                }
            }
        });
    }

    static Sighting sighting(Exchange read) {
        return new Sighting(read.getOrders(0), read);
    }
}
