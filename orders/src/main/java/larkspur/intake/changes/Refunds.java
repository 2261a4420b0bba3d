package larkspur.intake.changes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.events.OrderEvent.RefundAnswered;
import larkspur.events.OrderEvent.RefundWanted;
import larkspur.events.RefundKeys;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.keys.KeyedTry;
import larkspur.intake.keys.RefusalFence;
import larkspur.intake.letters.DeadLetters;
import larkspur.intake.orders.Authorship;
import larkspur.intake.orders.ErasedParts;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.RefundLists;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Charge;
import larkspur.intake.v1.RefundOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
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

    /** Of all of an order's refunds together, with their lines, reasons and metadata. */
    public static final int MOST_BYTES = 64 << 10;

    /** The ids of those that one refund tries again must fit into its note's memo. */
    public static final int MOST_RETRIED = 20;

    private Refunds() {}

    public static Reply.Builder answer(StoredOrder order, KeyedTry attempt) {
        Request whole = attempt.request();
        RefundOrder request = whole.getRefund();
        String id = RefundKeys.idOf(order.ref(), request.getKey());
        return RefundLists.find(order.state().refunds, id)
                .map(earlier -> repeat(order, earlier, request).setRepeated(!whole.getWished()))
                .orElseGet(() -> wish(order.tx(), order, id, attempt));
    }

    /** An open refund is left as it is, since the news of its payment may be on its way. The caller asks again. */
    public static Reply.Builder returned(StoredOrder order, String id) {
        Refund refund = RefundLists.find(order.state().refunds, id).orElse(null);
        if (refund == null) {
            return Refusals.of(Refusal.NOT_FOUND);
        }
        if (refund.getStatus() == Refund.Status.REFUNDED) {
            refund = put(
                    order,
                    settledNow(
                            order.tx(),
                            refund.toBuilder().setStatus(Refund.Status.FAILED).build()));
        }
        return Reply.newBuilder().setRefund(refund);
    }

    /** The sum that has gone back to the card. */
    public static long paid(List<Refund> refunds) {
        return sum(refunds, status -> status == Refund.Status.REFUNDED);
    }

    public static void answered(StoredOrder order, RefundAnswered news) {
        Refund refund = put(order, settledNow(order.tx(), news.refund()));
        if (!refund.getParkedKey().isEmpty()) {
            DeadLetters.file(order, Step.PAYMENT, Reason.PROCESSING_ERROR, news.error(), false);
        } else if (RefundLists.isOpen(refund)) {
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
            if (RefundLists.find(order.state().refunds, found.getId())
                    .map(stored -> RefundLists.isOpen(stored) || found.getStatus() == Refund.Status.FAILED)
                    .orElse(true)) {
                put(order, found);
            }
        }
        if (left(order.state()) < 0 || hasWishWithoutRoom(order)) {
            order.change(state -> state.refunds = RefundLists.noted(state.refunds));
        }
        order.change(state -> state.refunds = state.refunds.stream()
                .map(refund -> refund.toBuilder().clearParkedKey().build())
                .toList());
        order.state().refunds.stream()
                .filter(RefundLists::isOpen)
                .forEach(open -> ask(
                        order,
                        open.toBuilder()
                                .setParkedKey(RefundLists.find(atProvider, open.getId())
                                        .map(Refund::getParkedKey)
                                        .orElse(""))
                                .build()));
    }

    private static Reply.Builder wish(Transaction tx, StoredOrder order, String id, KeyedTry attempt) {
        Request request = attempt.request();
        long asked = request.getRefund().getAmount();
        OrderState state = order.state();
        if (state.charge != Charge.CHARGED) {
            return Refusals.of(Refusal.NOT_CHARGED);
        }
        Refund details = withRetriedLines(order, request.getRefund().getDetails());
        if (!isOwed(order, state.refunds, details.getRetryOf().getIdsList(), asked)) {
            return Refusals.of(Refusal.NOT_OWED);
        }
        long left = left(state);
        if (left <= 0 || asked > left) {
            return Refusals.of(Refusal.REFUND_TOO_LARGE);
        }
        if (state.refunds.size() >= MOST_PER_ORDER
                || details.getSerializedSize()
                                + state.refunds.stream()
                                        .mapToInt(Refund::getSerializedSize)
                                        .sum()
                        > MOST_BYTES) {
            return Refusals.of(Refusal.TOO_MANY_REFUNDS);
        }
        Optional<Reply.Builder> refusal = LineCounts.refusal(
                        order, linesBeside(order, state.refunds, details), details.getLinesList())
                .or(() -> RefusalFence.challenge(tx, attempt));
        if (refusal.isPresent()) {
            return refusal.get();
        }
        Refund refund = details.toBuilder()
                .setRequestedAt(LineCounts.now(tx))
                .setId(id)
                .setAmount(asked == 0 ? left : asked)
                .setRest(asked == 0)
                .build();
        put(order, refund);
        ask(order, refund);
        Authorship.record(order, Verb.REFUND, id, request.getBy());
        return Wishes.awaitNote(order);
    }

    /** A retry that names no lines is for the units of the refunds that it tries again, unless another retry has taken those over. */
    private static Refund withRetriedLines(StoredOrder order, Refund details) {
        if (!RefundedUnits.isRetryWithoutLines(details)) {
            return details;
        }
        List<Refund> refunds = order.state().refunds;
        var wanted = new RefundedUnits(refunds).leftOf(details.getRetryOf().getIdsList());
        return details.toBuilder()
                .addAllLines(LineCounts.thatFit(order, linesBeside(order, refunds, details), wanted))
                .build();
    }

    /** Whether each of the refunds that a new one tries again is still owed, and all together at least its amount. */
    private static boolean isOwed(StoredOrder order, List<Refund> refunds, List<String> retried, long amount) {
        if (retried.isEmpty()) {
            return true;
        }
        Map<String, Long> owed = OwedRefunds.of(order, refunds);
        return owed.keySet().containsAll(retried)
                && amount <= retried.stream().mapToLong(owed::get).sum();
    }

    /** Whether the order's other refunds have taken the units that a wish names, or paid the debt that it tries again. */
    private static boolean hasWishWithoutRoom(StoredOrder order) {
        List<Refund> refunds = order.state().refunds;
        return refunds.stream().filter(RefundLists::isWished).anyMatch(wish -> {
            List<Refund> others =
                    refunds.stream().filter(other -> !other.equals(wish)).toList();
            return LineCounts.refusal(order, linesBeside(order, others, wish), wish.getLinesList())
                            .isPresent()
                    || !isOwed(order, others, wish.getRetryOf().getIdsList(), wish.getAmount());
        });
    }

    private static Stream<List<LineUnits>> linesBeside(StoredOrder order, List<Refund> refunds, Refund further) {
        return new RefundedUnits(refunds)
                .takenBeside(further, OwedRefunds.of(order, refunds).keySet());
    }

    private static Refund settledNow(Transaction tx, Refund refund) {
        return RefundLists.isOpen(refund)
                ? refund
                : refund.toBuilder().setSettledAt(LineCounts.now(tx)).build();
    }

    /** A restore or an erasure may have taken the reason, the metadata, or the note with its time, so those are compared only if they are there. */
    private static Reply.Builder repeat(StoredOrder order, Refund earlier, RefundOrder request) {
        long asked = request.getAmount();
        Refund details = request.getDetails();
        if ((asked == 0 ? !earlier.getRest() : asked != earlier.getAmount())
                || !((earlier.hasRetryOf() && RefundedUnits.isRetryWithoutLines(details))
                        || earlier.getLinesList().equals(details.getLinesList()))
                || ((earlier.hasRetryOf() || earlier.getRequestedAt() != 0)
                        && !earlier.getRetryOf().equals(details.getRetryOf()))
                || !(earlier.getReason().isEmpty() || earlier.getReason().equals(details.getReason()))
                || !(earlier.getMetadata().isEmpty() || earlier.getMetadata().equals(details.getMetadata()))) {
            return Refusals.of(Refusal.KEY_REUSED);
        }
        return earlier.getStatus() == Refund.Status.WISHED
                ? Wishes.awaitNote(order)
                : Reply.newBuilder().setRefund(earlier);
    }

    /** Returns the refund as it is stored. */
    private static Refund put(StoredOrder order, Refund later) {
        List<Refund> before = order.state().refunds;
        List<Refund> after = new ArrayList<>(before);
        Optional<Refund> known = RefundLists.find(before, later.getId());
        Refund refund = known.map(old -> RefundKeys.updated(old, later)).orElse(later);
        known.ifPresentOrElse(old -> after.set(before.indexOf(old), refund), () -> after.add(refund));
        order.change(state -> state.refunds = state.erased ? ErasedParts.removedFrom(after) : after);
        return refund;
    }

    private static void ask(StoredOrder order, Refund refund) {
        order.publish(new RefundWanted(ErasedParts.removedFrom(List.of(refund)).getFirst(), order.currency()));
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
