package larkspur.intake;

import larkspur.events.PackedBasket;
import larkspur.intake.backlog.Backlogs;
import larkspur.intake.backlog.ResumedAges;
import larkspur.intake.backlog.Setbacks;
import larkspur.intake.backlog.WaitingCounts;
import larkspur.intake.changes.UnpaidRefunds;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.feed.Sequences;
import larkspur.intake.orders.Authorship;
import larkspur.intake.orders.Milestones;
import larkspur.intake.orders.OrderLayout;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.PendingChanges;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Tally;
import larkspur.intake.orders.Versions;
import larkspur.intake.storefront.Claims;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.WaitList;
import larkspur.intake.waits.Amendments;
import larkspur.intake.waits.AwaitedAnswers;
import larkspur.intake.waits.Timeouts;
import larkspur.spi.Transaction;

/**
 * Ends a transaction's work on an order. From the states before and after, it alone works out the order's version, reason and attempts,
 * and keeps everything in step that is derived from the order: the backlog's counts, the timers, the claims, the lists and the feed. So no
 * rule can forget one, and none sees a state that lasted only between two changes.
 */
final class Finish {
    private Finish() {}

    static void finish(StoredOrder order) {
        Transaction tx = order.tx();
        if (order.isNew()) {
            Backlogs.countAccepted(tx, order.stamp());
        }
        order.derive();
        OrderState before = order.before();
        // It is the transaction's own, and readers see nothing of what changes from here on.
        OrderState after = order.state();
        recount(order, before, after);
        if (after.hasWaitList()) {
            WaitList.Builder list = after.waits.toBuilder();
            Timeouts.follow(order, list);
            AwaitedAnswers.follow(order, list);
            ResumedAges.follow(order, list);
            after.waits = list.build();
        }
        if (after.isCalledOff() != before.isCalledOff()) {
            Claims.follow(order);
        }
        if (!after.refunds.equals(before.refunds)) {
            UnpaidRefunds.follow(order, before.refunds, after.refunds);
        }
        if (after.feedEvents > 0) {
            announce(order, before, after);
        }
        tx.set(OrderLayout.ORDERS, order.subject(), after);
    }

    private static void recount(StoredOrder order, OrderState before, OrderState after) {
        Transaction tx = order.tx();
        Tally from = before.tally();
        Tally to = after.tally();
        Backlogs.recount(tx, order.stamp(), from, to);
        if ((from == Tally.WAITING) != (to == Tally.WAITING)) {
            WaitingCounts.add(tx, order.subject().key(), to == Tally.WAITING ? 1 : -1);
        }
        if (after.status != before.status && after.status != Status.CONFIRMED) {
            Setbacks.count(tx, after.status, after.reason);
        }
    }

    private static void announce(StoredOrder order, OrderState before, OrderState after) {
        if (order.isNew()) {
            send(order, Milestones.placed(order.subject().body(), before.total), before);
        }
        for (FeedEvent.Builder event : Milestones.of(order)) {
            if (before.isSettled()) {
                after.feedEvents = Sequences.afterSettling(order.tx(), order.stamp(), after.feedEvents);
            }
            after.feedEvents++;
            send(order, event, after);
        }
    }

    private static void send(StoredOrder order, FeedEvent.Builder event, OrderState state) {
        Transaction tx = order.tx();
        event.setReference(PackedBasket.reference(order.subject().body()));
        if (event.getKind() == FeedEvent.Kind.ORDER_AMENDED) {
            event.setBasket(PackedBasket.withoutAddress(Amendments.basketOf(order)));
        }
        if (!state.actions.isEmpty()) {
            event.setBy(Authorship.of(event, state.actions));
        }
        FeedOutbox.add(
                tx,
                event.setOrder(order.subject().key())
                        .setSequence(state.feedEvents)
                        .setVersion(
                                Versions.shown(state.version, Versions.range(tx)) + PendingChanges.versionsIn(state))
                        .setAt(tx.wallMillis())
                        .setTraceparent(order.subject().traceparent())
                        .build());
    }
}
