package larkspur.load;

import java.util.List;
import java.util.function.Consumer;
import larkspur.load.history.OrderJson;
import larkspur.load.v1.AskedRefund;
import larkspur.load.v1.AskedShipment;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.ListPage;
import larkspur.load.v1.OpenOrder;
import larkspur.load.v1.Read;
import larkspur.load.v1.SeenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Plays one visit: the order, its duplicate and its reads. It lives for seconds, so it doesn't keep the basket, which the
 * collector would copy in every pause.
 */
final class Shopper {
    private static final int PAGE = 20;
    private static final int WALK_PAGE = 2;
    private static final int WALK_PAGES = 5;
    private static final int READS_BEFORE_A_PAUSE = 2;
    private static final int MOST_LOOKS_FOR_A_SHORTAGE = 12;
    /** More than a visit has. */
    private static final int LOOKS_BOUND = 128;

    private final Shoppers lane;
    private final String customer;
    private final List<Visit.Look> looks;
    private final long number;
    private final long dueMicros;
    private int requestsLeft;
    private Outcome best = Outcome.ERROR;
    private String cause = "";
    private boolean mayExist;
    private int reads;
    private long quietUntilMicros;
    private SeenOrder known = SeenOrder.getDefaultInstance();
    /** From its acceptance until it is seen final. */
    private OpenOrder.@Nullable Builder open;

    private Shopper(Shoppers lane, Visit visit, long number, long dueMicros) {
        this.lane = lane;
        this.customer = visit.customer();
        this.looks = visit.looks();
        this.number = number;
        this.dueMicros = dueMicros;
    }

    static void arrive(Shoppers lane, Visit visit, long number, long dueMicros) {
        Shopper shopper = new Shopper(lane, visit, number, dueMicros);
        shopper.call(shopper.request(dueMicros).setPlace(visit.place()), false, shopper::onPlaced);
        visit.duplicateAfter()
                .ifPresent(delay -> shopper.at(
                        dueMicros + delay.toNanos() / 1_000,
                        again -> shopper.call(
                                again.setPlace(visit.place().toBuilder().setDuplicate(true)),
                                true,
                                shopper::onPlaced)));
    }

    /** An order is counted once: as accepted at its first 202, or else by the most telling answer to its sends. */
    private void onPlaced(Exchange answer) {
        Outcome outcome = Outcome.of(answer);
        mayExist |= !answer.getNotExecuted();
        if (best == Outcome.SUCCEEDED || outcome.compareTo(best) > 0) {
            return;
        }
        best = outcome;
        if (outcome != Outcome.SUCCEEDED) {
            cause = Outcome.cause(answer);
            return;
        }
        lane.caller.meter.count(dueMicros, Tally.ACCEPTED);
        open = Fates.accepted(dueMicros, answer);
        String id = open.getId();
        long total = answer.getOrders(0).getTotal();
        for (int i = 0; i < looks.size(); i++) {
            Visit.Look look = looks.get(i);
            if (look.kind() == Visit.Kind.ORDER_IF_CHANGED) {
                remember(answer);
            }
            long walk = number * LOOKS_BOUND + i + 1;
            at(answer.getAnsweredMicros() + look.after().toNanos() / 1_000, request -> {
                if (leavesOut(look, request.getDueMicros())) {
                    lane.caller.meter.count(dueMicros, Tally.READS_LEFT_OUT);
                    return;
                }
                switch (look.kind()) {
                    case ORDER ->
                        call(request.setRead(Read.newBuilder().setOrderId(id)), look.throughOtherNode(), _ -> {});
                    case ORDER_BY_ID ->
                        call(
                                request.setRead(Read.newBuilder().setOrderId(id).setById(true)),
                                look.throughOtherNode(),
                                _ -> {});
                    case ORDER_IF_CHANGED ->
                        call(
                                request.setRead(Read.newBuilder().setOrderId(id).setKnown(known)),
                                look.throughOtherNode(),
                                this::remember);
                    case CANCEL ->
                        call(
                                request.setRead(Read.newBuilder().setOrderId(id).setCancel(true)),
                                look.throughOtherNode(),
                                _ -> {});
                    case CHANGE -> change(request, id, look);
                    case SHORTAGE -> awaitShortage(request, id, look, MOST_LOOKS_FOR_A_SHORTAGE);
                    case PARTIAL_REFUND -> refund(request, id, Math.max(1, total / 2), look);
                    case REFUND -> refund(request, id, 0, look);
                    case SHIPMENT -> addShipment(request, id, "parcel-" + walk % 2, look);
                    case ERASE -> call(request.setErase(true), look.throughOtherNode(), _ -> {});
                    case LIST ->
                        walk(request, ListPage.newBuilder().setLimit(PAGE).setWalk(walk), 1, look);
                    case WALK ->
                        walk(request, ListPage.newBuilder().setLimit(WALK_PAGE).setWalk(walk), WALK_PAGES, look);
                }
            });
        }
    }

    /** A shopper who polls takes a busy node's hint to pause. The three reads of `flash` are made all the same. */
    private boolean leavesOut(Visit.Look look, long nowMicros) {
        return look.isPoll() && ++reads > READS_BEFORE_A_PAUSE && nowMicros < quietUntilMicros;
    }

    private void change(Exchange.Builder request, String id, Visit.Look look) {
        call(request.setRead(look.change().toBuilder().setOrderId(id)), look.throughOtherNode(), _ -> {});
    }

    private void awaitShortage(Exchange.Builder request, String id, Visit.Look look, int looksLeft) {
        call(request.setRead(Read.newBuilder().setOrderId(id)), look.throughOtherNode(), answer -> {
            SeenOrder seen = answer.getOrdersCount() > 0 ? answer.getOrders(0) : SeenOrder.getDefaultInstance();
            if (seen.getStep().equals("shipping") && seen.getShortLinesCount() > 0) {
                at(answer.getAnsweredMicros(), next -> change(next, id, look));
            } else if (looksLeft > 1
                    && !OrderJson.isFinal(seen)
                    && !seen.getStep().equals("shipping")) {
                at(answer.getAnsweredMicros() + 1_000_000, next -> awaitShortage(next, id, look, looksLeft - 1));
            }
        });
    }

    private void remember(Exchange answer) {
        known = answer.getOrdersCount() > 0 ? answer.getOrders(0) : known;
    }

    private void refund(Exchange.Builder request, String id, long amount, Visit.Look look) {
        AskedRefund.Builder refund =
                AskedRefund.newBuilder().setKey("refund-" + amount).setAmount(amount);
        call(request.setRead(Read.newBuilder().setOrderId(id).setRefund(refund)), look.throughOtherNode(), _ -> {});
    }

    private void addShipment(Exchange.Builder request, String id, String key, Visit.Look look) {
        AskedShipment.Builder shipment = request.getReadBuilder().setOrderId(id).getShipmentBuilder();
        shipment.setKey(key).getParcelBuilder().setCarrier("Post").setTrackingNumber(number + "-" + key);
        call(request, look.throughOtherNode(), _ -> {});
    }

    private void walk(Exchange.Builder request, ListPage.Builder page, int pages, Visit.Look look) {
        call(request.setList(page), look.throughOtherNode(), answer -> {
            String cursor = answer.getNextCursor();
            if (pages > 1 && !cursor.isEmpty()) {
                at(answer.getAnsweredMicros(), next -> walk(next, page.setCursor(cursor), pages - 1, look));
            }
        });
    }

    private Exchange.Builder request(long due) {
        return Exchange.newBuilder().setCustomer(customer).setDueMicros(due);
    }

    private void at(long due, Consumer<Exchange.Builder> send) {
        requestsLeft++;
        lane.at(due, () -> {
            if (!lane.stopping()) {
                send.accept(request(due));
            }
            endRequest();
        });
    }

    private void call(Exchange.Builder request, boolean throughOtherNode, Consumer<Exchange> then) {
        requestsLeft++;
        lane.call(request, throughOtherNode, answer -> {
            then.accept(answer);
            quietUntilMicros =
                    Math.max(quietUntilMicros, answer.getAnsweredMicros() + 1_000_000L * answer.getPauseSeconds());
            for (SeenOrder seen : answer.getOrdersList()) {
                if (open != null && lane.fates.see(open, seen, lane.caller.meter)) {
                    open = null;
                }
            }
            endRequest();
        });
    }

    private void endRequest() {
        if (--requestsLeft > 0) {
            return;
        }
        switch (best) {
            case SUCCEEDED -> {
                if (open != null) {
                    lane.fates.leave(open.build());
                }
            }
            case UNDECIDED -> {
                lane.caller.meter.count(dueMicros, Tally.UNKNOWN);
                if (!mayExist) {
                    lane.caller.meter.count(dueMicros, Tally.NOT_PLACED);
                }
            }
            case REFUSED -> lane.caller.meter.count(dueMicros, Tally.REFUSED + cause);
            case ERROR -> lane.caller.meter.count(dueMicros, Tally.ERRORS);
        }
    }
}
