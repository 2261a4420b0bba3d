package larkspur.load;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.load.history.History;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;

/**
 * Finds out what became of each accepted order, once the offer is over. An order counts as settled only if an answer
 * showed it final. The orders come from the history, one partition at a time, so a run of any length keeps none in memory.
 */
final class Settlement {
    private static final int READS_AT_ONCE_A_LOOP = 256;
    private static final long LEAST_PAUSE_MICROS = 250_000;
    /** A cluster that is draining a backlog has better things to do than answer us. */
    private static final int PAUSE_TO_READING = 4;

    /** @param sampled not every settled order's overhead was measured */
    record Result(long lastFinalMicros, boolean sampled) {}

    /** An order and the best that is known of it. */
    static final class Order {
        final String id;
        final String customer;
        long dueMicros = Long.MAX_VALUE;
        boolean accepted;
        long version = -1;
        String status = "";
        boolean isFinal;
        long finalMicros;

        Order(SeenOrder seen) {
            id = seen.getId();
            customer = seen.getCustomer();
        }

        void see(SeenOrder seen) {
            if (seen.getVersion() > version) {
                version = seen.getVersion();
                status = seen.getStatus().intern();
                isFinal = OrderJson.isFinal(seen);
                finalMicros = seen.getFinalMicros();
            }
        }
    }

    private final List<Caller> callers;
    private final Overhead overhead;
    private final boolean awaitsStuck;
    private final RunClock clock;
    private final Stop stop;
    private final long deadlineMicros;
    private boolean gaveUp;

    /** @param awaitsStuck a replay was started, so a stuck order may yet move */
    Settlement(List<Caller> callers, Overhead overhead, boolean awaitsStuck, Duration timeout) {
        this.callers = callers;
        this.overhead = overhead;
        this.awaitsStuck = awaitsStuck;
        this.clock = callers.getFirst().clock();
        this.stop = callers.getFirst().stop();
        this.deadlineMicros = clock.micros() + timeout.toNanos() / 1_000;
    }

    Result run(History history, Meter meter) throws IOException {
        long lastFinalMicros = 0;
        for (int partition = 0; partition < History.PARTITIONS; partition++) {
            List<Order> orders = accepted(history, partition);
            await(orders);
            for (Order order : orders) {
                meter.left(order.status, order.isFinal);
                lastFinalMicros = Math.max(lastFinalMicros, order.finalMicros);
            }
            overhead.measure(orders);
        }
        return new Result(lastFinalMicros, overhead.sampled());
    }

    private static List<Order> accepted(History history, int partition) throws IOException {
        Map<String, Order> orders = new HashMap<>();
        history.read(partition, exchange -> {
            for (SeenOrder seen : exchange.getOrdersList()) {
                Order order = orders.computeIfAbsent(seen.getCustomer() + "/" + seen.getId(), _ -> new Order(seen));
                order.see(seen);
                if (exchange.hasPlace()) {
                    order.accepted = true;
                    order.dueMicros = Math.min(order.dueMicros, exchange.getDueMicros());
                }
            }
        });
        return orders.values().stream().filter(order -> order.accepted).toList();
    }

    /** The deadline ends the waiting. Each open order is still read once, for as long as the cluster answers. */
    private void await(List<Order> orders) {
        List<Order> open = orders.stream().filter(order -> !order.isFinal).toList();
        while (!open.isEmpty() && !gaveUp && !stop.requested()) {
            long began = clock.micros();
            read(open);
            open = open.stream()
                    .filter(order -> !order.isFinal && (awaitsStuck || !order.status.equals("stuck")))
                    .toList();
            long now = clock.micros();
            long pause = Math.min(Math.max(LEAST_PAUSE_MICROS, PAUSE_TO_READING * (now - began)), deadlineMicros - now);
            if (began >= deadlineMicros || open.isEmpty() || !stop.sleep(pause)) {
                return;
            }
        }
    }

    private void read(Collection<Order> orders) {
        int window = READS_AT_ONCE_A_LOOP * callers.size();
        Semaphore room = new Semaphore(window);
        AtomicBoolean unanswered = new AtomicBoolean();
        int turn = 0;
        for (Order order : orders) {
            if (stop.requested() || (unanswered.get() && clock.micros() >= deadlineMicros)) {
                break;
            }
            room.acquireUninterruptibly();
            Caller caller = callers.get(turn++ % callers.size());
            Exchange.Builder request = Exchange.newBuilder()
                    .setCustomer(order.customer)
                    .setDueMicros(clock.micros())
                    .setRead(Read.newBuilder().setOrderId(order.id).setSettling(true));
            caller.client()
                    .loop()
                    .execute(() -> caller.call(request, caller.routes().owner(order.customer), answer -> {
                        answer.getOrdersList().forEach(order::see);
                        if (Outcome.of(answer) == Outcome.UNDECIDED) {
                            unanswered.set(true);
                        }
                        room.release();
                    }));
        }
        room.acquireUninterruptibly(window);
        gaveUp = unanswered.get() && clock.micros() >= deadlineMicros;
    }
}
