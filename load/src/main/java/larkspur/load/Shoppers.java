package larkspur.load;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.Read;

/** One loop's share of the shoppers: every n-th order, sent when it is due, with its duplicate and its reads. */
final class Shoppers {
    /** Past this many requests waiting or under way, orders are skipped and counted, so a dead cluster can't fill the heap. */
    private static final int MOST_OPEN = 200_000;
    /** A loop that has fallen behind still serves its sockets. */
    private static final int MOST_ORDERS_A_TURN = 200;

    private static final long SHORTEST_SLEEP_MICROS = 1_000;
    private static final long LONGEST_SLEEP_MICROS = 100_000;
    private static final int PAGE = 20;
    private static final int WALK_PAGE = 2;
    private static final int WALK_PAGES = 5;

    private final Caller caller;
    private final Visits visits;
    private final Schedule schedule;
    private final long startMicros;
    private final int loops;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private long nextOrder;
    private long nextWalk;
    /** The offer itself counts as one until its last order is sent. */
    private int open = 1;

    Shoppers(Caller caller, Visits visits, Schedule schedule, long startMicros, int loop, int loops) {
        this.caller = caller;
        this.visits = visits;
        this.schedule = schedule;
        this.startMicros = startMicros;
        this.loops = loops;
        this.nextOrder = loop;
        this.nextWalk = loop + 1L;
    }

    /** Completes when every request has ended and is in the history. */
    CompletableFuture<Void> start() {
        caller.client().loop().execute(this::offer);
        return done;
    }

    private void offer() {
        long now = caller.clock().micros();
        for (int sent = 0; nextOrder < schedule.orders() && !caller.stop().requested(); sent++) {
            long due = startMicros + schedule.dueMicros(nextOrder);
            if (due > now || sent == MOST_ORDERS_A_TURN) {
                long sleep = due > now ? Math.clamp(due - now, SHORTEST_SLEEP_MICROS, LONGEST_SLEEP_MICROS) : 0;
                caller.client().loop().schedule(Duration.of(sleep, ChronoUnit.MICROS), this::offer);
                return;
            }
            if (open < MOST_OPEN) {
                caller.meter().offered(due, caller.clock().micros());
                Visit visit = visits.draw(nextOrder);
                new Shopper(visit.customer(), visit.looks()).arrive(visit, due);
            } else {
                caller.meter().skipped();
            }
            nextOrder += loops;
        }
        close();
    }

    private void close() {
        if (--open == 0) {
            done.complete(null);
        }
    }

    private void after(Duration delay, Runnable task) {
        if (delay.isZero()) {
            task.run();
            return;
        }
        open++;
        caller.client().loop().schedule(delay, () -> {
            task.run();
            close();
        });
    }

    /** Lives for seconds, so it doesn't keep the basket, which the collector would copy in every pause. */
    private final class Shopper {
        private final String customer;
        private final List<Visit.Look> looks;
        private int sendsLeft;
        private Outcome best = Outcome.ERROR;
        private String cause = "";

        Shopper(String customer, List<Visit.Look> looks) {
            this.customer = customer;
            this.looks = looks;
        }

        void arrive(Visit visit, long due) {
            sendsLeft = visit.duplicateAfter().isPresent() ? 2 : 1;
            call(request(due).setPlace(visit.place()), false, this::onPlaced);
            visit.duplicateAfter()
                    .ifPresent(delay -> after(
                            delay,
                            () -> call(
                                    request(due + delay.toNanos() / 1_000)
                                            .setPlace(visit.place().toBuilder().setDuplicate(true)),
                                    true,
                                    this::onPlaced)));
        }

        /** An order is counted once: as accepted at its first 202, or else by the most telling answer to its sends. */
        private void onPlaced(Exchange answer) {
            sendsLeft--;
            if (best == Outcome.SUCCEEDED) {
                return;
            }
            Outcome outcome = Outcome.of(answer);
            if (outcome.compareTo(best) <= 0) {
                best = outcome;
                cause = Outcome.cause(answer);
            }
            if (best == Outcome.SUCCEEDED || sendsLeft == 0) {
                caller.meter().decided(best, cause);
            }
            if (best == Outcome.SUCCEEDED) {
                String id = answer.getOrders(0).getId();
                long accepted = answer.getAnsweredMicros();
                for (Visit.Look look : looks) {
                    after(
                            look.after(),
                            () -> look(look, id, accepted + look.after().toNanos() / 1_000));
                }
            }
        }

        private void look(Visit.Look look, String id, long due) {
            switch (look.kind()) {
                case ORDER ->
                    call(request(due).setRead(Read.newBuilder().setOrderId(id)), look.throughOtherNode(), _ -> {});
                case LIST -> walk(firstPage(PAGE), 1, due, look.throughOtherNode());
                case WALK -> walk(firstPage(WALK_PAGE), WALK_PAGES, due, look.throughOtherNode());
            }
        }

        private ListPage.Builder firstPage(int limit) {
            nextWalk += loops;
            return ListPage.newBuilder().setLimit(limit).setWalk(nextWalk);
        }

        private void walk(ListPage.Builder page, int pages, long due, boolean throughOtherNode) {
            call(request(due).setList(page), throughOtherNode, answer -> {
                if (pages > 1 && !answer.getNextCursor().isEmpty()) {
                    walk(
                            page.setCursor(answer.getNextCursor()),
                            pages - 1,
                            answer.getAnsweredMicros(),
                            throughOtherNode);
                }
            });
        }

        private Exchange.Builder request(long due) {
            return Exchange.newBuilder().setCustomer(customer).setDueMicros(due);
        }

        private void call(Exchange.Builder request, boolean throughOtherNode, Consumer<Exchange> then) {
            open++;
            String owner = caller.routes().owner(customer);
            caller.call(request, throughOtherNode ? caller.routes().otherThan(owner) : owner, answer -> {
                caller.meter().ended(answer);
                then.accept(answer);
                close();
            });
        }
    }
}
