package larkspur.intake.changes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import larkspur.events.OrderEvent.RefundAnswered;
import larkspur.events.OrderEvent.RefundWanted;
import larkspur.events.PackedBasket;
import larkspur.events.RefundKeys;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.recovery.Withholding;
import larkspur.intake.storefront.Storefront;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.RefundOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.ReturnedRefund;
import larkspur.spi.Transaction;

/**
 * A charged order's refunds. Each is first committed as a wish, which sets its amount aside and reads as pending. It is answered and paid only once the provider
 * has a note of it, so that no restore can forget one that was answered.
 *
 * <pre>
 * wished ──▶ pending ──▶ refunded
 *               │           │ the bank sends it back
 *               └─▶ failed ◀┘
 * </pre>
 *
 * An open refund has exactly one event or call under way, unless it is parked.
 */
public final class Refunds {
    /** The calls of all of an order's refunds must fit into the answer to one look-up. */
    public static final int MOST_PER_ORDER = 100;

    private Refunds() {}

    public static Reply.Builder answer(Transaction tx, Request whole) {
        RefundOrder request = whole.getRefund();
        Optional<StoredOrder> found = StoredOrder.find(tx, request.getOrder());
        if (found.isEmpty()) {
            return Storefront.notHere(tx, request.getOrder());
        }
        StoredOrder order = found.get();
        if (Withholding.holdsUp(tx, order.ref())) {
            return Storefront.refuse(Refusal.NOT_RECONCILED);
        }
        String id = RefundKeys.idOf(order.ref(), request.getKey());
        return find(order.state().refunds, id)
                .map(earlier -> repeat(order, earlier, request.getAmount()).setRepeated(!whole.getWished()))
                .orElseGet(() -> wish(tx, order, id, whole));
    }

    /** An open refund is left as it is, since the news of its payment may be on its way. The caller asks again. */
    public static Reply.Builder returned(Transaction tx, ReturnedRefund request) {
        Optional<StoredOrder> found = StoredOrder.find(tx, request.getOrder());
        if (found.isEmpty()) {
            return Storefront.notHere(tx, request.getOrder());
        }
        if (Withholding.holdsUp(tx, found.get().ref())) {
            return Storefront.refuse(Refusal.NOT_RECONCILED);
        }
        Refund refund = find(found.get().state().refunds, request.getId()).orElse(null);
        if (refund == null) {
            return Storefront.refuse(Refusal.NOT_FOUND);
        }
        if (refund.getStatus() == Refund.Status.REFUNDED) {
            refund = refund.toBuilder().setStatus(Refund.Status.FAILED).build();
            put(found.get(), refund);
        }
        return Reply.newBuilder().setRefund(refund);
    }

    /** The sum that has gone back to the card. */
    public static long paid(List<Refund> refunds) {
        return sum(refunds, status -> status == Refund.Status.REFUNDED);
    }

    public static void answered(StoredOrder order, RefundAnswered news) {
        Refund refund = news.refund();
        put(order, refund);
        if (!refund.getParkedKey().isEmpty()) {
            DeadLetters.file(order, Step.PAYMENT, Reason.PROCESSING_ERROR, news.error(), false);
        } else if (isOpen(refund)) {
            ask(order, refund);
        }
    }

    /** Has payment close each parked refund's key, and go on from what that shows. */
    public static void replay(StoredOrder order) {
        for (Refund refund : order.state().refunds) {
            if (!refund.getParkedKey().isEmpty()) {
                put(order, refund.toBuilder().clearParkedKey().build());
                ask(order, refund);
            }
        }
    }

    /**
     * Takes the provider's word for the order's refunds, and starts the open ones anew. Recovery has dropped their calls and closed
     * their keys, except for any that a refund names. A wish that has no note has been shown, so it stands, unless the provider has refunds that leave no room for it.
     */
    public static void recover(StoredOrder order, List<Refund> atProvider) {
        for (Refund found : atProvider) {
            if (find(order.state().refunds, found.getId())
                    .map(stored -> isOpen(stored) || found.getStatus() == Refund.Status.FAILED)
                    .orElse(true)) {
                put(order, found);
            }
        }
        if (left(order.state()) < 0) {
            order.changeVisibly(state -> state.refunds = noted(state.refunds));
        }
        order.changeUnseen(state -> state.refunds = state.refunds.stream()
                .map(refund -> refund.toBuilder().clearParkedKey().build())
                .toList());
        order.state().refunds.stream()
                .filter(Refunds::isOpen)
                .forEach(open -> ask(
                        order,
                        open.toBuilder()
                                .setParkedKey(find(atProvider, open.getId())
                                        .map(Refund::getParkedKey)
                                        .orElse(""))
                                .build()));
    }

    public static List<Refund> noted(List<Refund> refunds) {
        return refunds.stream()
                .filter(refund -> !isWished(refund))
                .map(refund -> refund.toBuilder().clearParkedKey().build())
                .toList();
    }

    static boolean isWished(Refund refund) {
        return refund.getStatus() == Refund.Status.WISHED;
    }

    public static boolean isOpen(Refund refund) {
        return refund.getStatus() == Refund.Status.WISHED || refund.getStatus() == Refund.Status.PENDING;
    }

    public static Optional<Refund> find(List<Refund> refunds, String id) {
        return refunds.stream().filter(refund -> refund.getId().equals(id)).findFirst();
    }

    private static Reply.Builder wish(Transaction tx, StoredOrder order, String id, Request request) {
        long asked = request.getRefund().getAmount();
        OrderState state = order.state();
        if (state.charge != Charge.CHARGED) {
            return Storefront.refuse(Refusal.NOT_CHARGED);
        }
        long left = left(state);
        if (left <= 0 || asked > left) {
            return Storefront.refuse(Refusal.REFUND_TOO_LARGE);
        }
        if (state.refunds.size() >= MOST_PER_ORDER) {
            return Storefront.refuse(Refusal.TOO_MANY_REFUNDS);
        }
        Optional<Reply.Builder> stale = RefusalFence.challenge(tx, request);
        if (stale.isPresent()) {
            return stale.get();
        }
        Refund refund = Refund.newBuilder()
                .setId(id)
                .setAmount(asked == 0 ? left : asked)
                .setRest(asked == 0)
                .build();
        put(order, refund);
        ask(order, refund);
        return Wishes.awaitNote(order);
    }

    private static Reply.Builder repeat(StoredOrder order, Refund earlier, long asked) {
        if (asked == 0 ? !earlier.getRest() : asked != earlier.getAmount()) {
            return Storefront.refuse(Refusal.KEY_REUSED);
        }
        return earlier.getStatus() == Refund.Status.WISHED
                ? Wishes.awaitNote(order)
                : Reply.newBuilder().setRefund(earlier);
    }

    private static void put(StoredOrder order, Refund refund) {
        List<Refund> before = order.state().refunds;
        List<Refund> after = new ArrayList<>(before);
        find(before, refund.getId())
                .ifPresentOrElse(old -> after.set(before.indexOf(old), refund), () -> after.add(refund));
        order.change(state -> {
            state.refunds = after;
            // Nothing else raises a settled order's version.
            state.version += statuses(after).equals(statuses(before)) ? 0 : 1;
        });
    }

    private static void ask(StoredOrder order, Refund refund) {
        order.publish(
                new RefundWanted(refund, PackedBasket.currency(order.subject().body())));
    }

    private static List<Refund.Status> statuses(List<Refund> refunds) {
        return refunds.stream().map(Refund::getStatus).toList();
    }

    private static long left(OrderState state) {
        return state.total - sum(state.refunds, status -> status != Refund.Status.FAILED);
    }

    private static long sum(List<Refund> refunds, Predicate<Refund.Status> counted) {
        return refunds.stream()
                .filter(refund -> counted.test(refund.getStatus()))
                .mapToLong(Refund::getAmount)
                .sum();
    }
}
