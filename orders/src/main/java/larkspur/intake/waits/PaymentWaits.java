package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import larkspur.events.OrderEvent.CardReplaced;
import larkspur.events.OrderEvent.PaymentDeclined;
import larkspur.events.OrderEvent.ResumeWanted;
import larkspur.events.OrderEvent.ShopperNeeded;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Checkout;
import larkspur.events.v1.Step;
import larkspur.events.v1.WaitTerms;
import larkspur.intake.orders.Authorship;
import larkspur.intake.orders.Fact;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.saga.OrderSaga;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.Pass;
import larkspur.intake.v1.PaymentWait;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Verb;
import larkspur.intake.v1.Wait;
import larkspur.spi.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The wait that payment opens for a shopper who is there.
 *
 * <pre>
 * authorize ─ action_required ─▶ needs an action ─ resume: authorized ─▶ the order goes on
 *   ▲  │                            │ resume: declined
 *   │  └─ declined ─▶ needs a card ◀┘                  With no tries left, or at a wait's end, the order is rejected.
 *   └─── another card ───┘
 * </pre>
 *
 * Intake asks payment one thing at a time, and never ends the order while an answer is due. So the provider's records always show whether
 * the order went on, and whether a challenge failed or timed out. No note is needed. See journal/checkout.md.
 */
public final class PaymentWaits {
    public static final String NAME = "payment";

    /** Each question stays in the order's look-up, whose size is limited. Past this, only the timer asks. */
    private static final int MOST_QUESTIONS = 50;

    /** The timer asks after this long, and then whenever the wait has become twice as old. It only makes up for a wake that never came. */
    private static final long FIRST_POLL_MILLIS = 30_000;

    private static final int OPENINGS_PER_TIMELINE = 10_000;

    private PaymentWaits() {}

    public static void shopperNeeded(StoredOrder order, ShopperNeeded needed) {
        Cards.tried(order);
        if (!isAtPayment(order.state())) {
            return;
        }
        PaymentWait was = order.state().waits.getPayment();
        if (!was.getAsking()) {
            open(order, Wait.newBuilder().setNeeds(Wait.Need.ACTION).setPaymentReference(needed.reference()));
        } else if (was.getAskedAtEnd()) {
            timeOut(order);
            return;
        }
        Wait wait = order.state().waits.getPayment().getWait();
        long now = order.tx().elapsedMillis();
        long age = now - (wait.getDueMillis() - wait.getTerms().getTimeoutMillis());
        change(order, payment -> payment.clearAsking().setPollMillis(now + Math.max(age, FIRST_POLL_MILLIS)));
        if (was.getWoken()) {
            wake(order);
        }
    }

    /** Whether the order is rejected if its challenge turns out to be still open. */
    public static boolean awaitsLastAnswer(StoredOrder order) {
        PaymentWait payment = order.state().waits.getPayment();
        return payment.getAsking() && payment.getAskedAtEnd();
    }

    /** For an order that is stuck with that answer set aside. Its replay must not take the answer for a new challenge. */
    public static void keepLastQuestion(StoredOrder order) {
        end(order, Wait.State.CLOSED, "timeout");
        change(order, payment -> payment.setAsking(true));
    }

    public static void declined(StoredOrder order, PaymentDeclined decline) {
        Cards.tried(order);
        Checkout checkout = isAtPayment(order.state()) ? checkoutOf(order) : null;
        if (checkout != null && triesLeft(order, checkout) > 0) {
            open(order, forAnotherCard(decline.reference(), decline.code()));
            change(order, payment -> payment.clearAsking().clearWoken());

            return;
        }
        if (checkout != null) {
            // Payment keeps its state of such an order, and this record makes the rejection tell it.
            change(order, PaymentWait.Builder::clearAsking);
        }
        OrderSaga.advance(order, new Fact.Declined(decline.reference(), decline.code()));
    }

    static Wait.Builder forAnotherCard(String reference, String declineCode) {
        return Wait.newBuilder()
                .setNeeds(Wait.Need.PAYMENT_TOKEN)
                .setPaymentReference(reference)
                .setDeclineCode(declineCode);
    }

    /** Opens the wait that {@link RecoveredCheckouts} has left for a replay, and returns whether there was one. Payment then stays parked. */
    public static boolean reopen(StoredOrder order) {
        PaymentWait payment = order.state().waits.getPayment();
        if (payment.hasAfterReplay()) {
            forgetReplay(order);
            open(order, payment.getAfterReplay().toBuilder());
        }
        return payment.hasAfterReplay();
    }

    static void forgetReplay(StoredOrder order) {
        if (order.state().waits.getPayment().hasAfterReplay()) {
            change(order, PaymentWait.Builder::clearAfterReplay);
            Tables.AWAITED_SHOPPERS.delete(order.tx(), order.ref().key());
        }
    }

    /** A hint that the payment has an outcome. It may come before payment's own word that it waits. */
    public static void wake(StoredOrder order) {
        PaymentWait payment = order.state().waits.getPayment();
        if (!isAtPayment(order.state()) || payment.getQuestions() >= MOST_QUESTIONS) {
            return;
        }
        if (needs(order.state(), Wait.Need.ACTION) && !payment.getAsking()) {
            ask(order);
        } else {
            change(order, later -> later.setWoken(true));
        }
    }

    public static boolean needsCard(StoredOrder order) {
        onTime(order);
        // The wait outlasts its time while a pass holds its rejection up.
        return needs(order.state(), Wait.Need.PAYMENT_TOKEN)
                && order.state().isUndecided()
                && order.tx().elapsedMillis()
                        < order.state().waits.getPayment().getWait().getDueMillis();
    }

    public static void replaceCard(StoredOrder order, long key, String token, String by) {
        Authorship.record(order, Verb.PASS, NAME, by);
        end(order, Wait.State.PASSED, by);
        Cards.add(order, key, token);
        order.apply(new Fact.ShopperAwaited(""));
        order.publish(new CardReplaced(token));
    }

    public static @Nullable Checkout checkoutOf(StoredOrder order) {
        return PackedBasket.of(order.subject().body()).checkout();
    }

    /** Removes some of the waiting orders from their list, for a recovery, which ends every such wait. No call or event names them. */
    public static List<ByteString> takeSome(Transaction tx, int most) {
        List<ByteString> orders = new ArrayList<>();
        Tables.AWAITED_SHOPPERS.scan(
                tx, ByteString.EMPTY, ByteString.EMPTY, (key, _) -> orders.add(key) && orders.size() < most);
        orders.forEach(key -> Tables.AWAITED_SHOPPERS.delete(tx, key));
        return orders;
    }

    /** Ends the wait once the order has gone on, or has ended or got stuck. */
    static void follow(StoredOrder order) {
        OrderState state = order.state();
        if (state.awaitsShopper() && (state.step != Step.PAYMENT || state.status == Status.STUCK)) {
            end(order, state.hasBeenAuthorized() ? Wait.State.PASSED : Wait.State.CLOSED, "");
        }
        if (state.isFinal()) {
            forgetReplay(order);
        } else if (state.waits.getPayment().hasAfterReplay()) {
            // A replay and a timeout would end the order without a call, so the next recovery must find it here.
            Tables.AWAITED_SHOPPERS.put(order.tx(), order.ref().key(), Empty.getDefaultInstance());
        }
        Cards.follow(order);
    }

    /** The next moment at which {@link #onTime} has work, or 0. */
    static long dueMillis(StoredOrder order) {
        OrderState state = order.state();
        PaymentWait payment = state.waits.getPayment();
        if (!state.awaitsShopper() || !state.isUndecided() || payment.getAsking()) {
            return 0;
        }
        long end = payment.getWait().getDueMillis();
        if (needs(state, Wait.Need.ACTION)) {
            return Math.min(payment.getPollMillis(), end);
        }
        return Passes.holdUpRejection(order) ? 0 : end;
    }

    static void onTime(StoredOrder order) {
        long due = dueMillis(order);
        if (due == 0 || due > order.tx().elapsedMillis()) {
            return;
        }
        if (needs(order.state(), Wait.Need.ACTION)) {
            ask(order);
        } else {
            timeOut(order);
        }
    }

    private static void ask(StoredOrder order) {
        change(
                order,
                payment -> payment.setAsking(true)
                        .setAskedAtEnd(
                                order.tx().elapsedMillis() >= payment.getWait().getDueMillis())
                        .clearWoken()
                        .setQuestions(payment.getQuestions() + 1));
        PaymentWait asked = order.state().waits.getPayment();
        order.publish(new ResumeWanted(asked.getQuestions(), asked.getAskedAtEnd(), false));
    }

    private static void timeOut(StoredOrder order) {
        Wait wait = order.state().waits.getPayment().getWait();
        end(order, Wait.State.CLOSED, "timeout");
        OrderSaga.advance(order, new Fact.Declined(wait.getPaymentReference(), wait.getDeclineCode()));
    }

    private static void open(StoredOrder order, Wait.Builder wait) {
        Checkout checkout = Objects.requireNonNull(checkoutOf(order));
        wait.setTerms(WaitTerms.newBuilder()
                        .setName(NAME)
                        .setBefore(Step.PAYMENT)
                        .setTimeoutMillis(checkout.getTimeoutMillis()))
                .setState(Wait.State.OPEN)
                .setUntil(order.tx().wallMillis() + checkout.getTimeoutMillis())
                .setDueMillis(order.tx().elapsedMillis() + checkout.getTimeoutMillis())
                .setOpening(nextOpening(order))
                .setTriesLeft(triesLeft(order, checkout));
        order.apply(new Fact.ShopperAwaited(wait.getNeeds() == Wait.Need.ACTION ? wait.getPaymentReference() : ""));
        show(order, order.state().waits.getPayment().toBuilder().setWait(wait));
        Tables.AWAITED_SHOPPERS.put(order.tx(), order.ref().key(), Empty.getDefaultInstance());
    }

    /** The feed's ids name the opening, and a history that a restore has lost may have had more. */
    private static int nextOpening(StoredOrder order) {
        int first = order.tx().timeline() * OPENINGS_PER_TIMELINE;
        return Math.max(first, order.state().waits.getPayment().getWait().getOpening()) + 1;
    }

    private static void end(StoredOrder order, Wait.State how, String by) {
        PaymentWait.Builder payment =
                order.state().waits.getPayment().toBuilder().clearAsking().clearWoken();
        payment.getWaitBuilder()
                .setState(how)
                .setEnd(Pass.newBuilder().setAt(order.movedAt()).setBy(by));
        show(order, payment);
        Tables.AWAITED_SHOPPERS.delete(order.tx(), order.ref().key());
    }

    private static int triesLeft(StoredOrder order, Checkout checkout) {
        return checkout.getTries() - 1 - order.state().waits.getPayment().getCardsCount();
    }

    /** A renewed hold is authorized without the shopper, and a later step's event may have overtaken payment's. */
    private static boolean isAtPayment(OrderState order) {
        return order.isUndecided() && order.step == Step.PAYMENT;
    }

    private static boolean needs(OrderState order, Wait.Need need) {
        return order.awaitsShopper() && order.waits.getPayment().getWait().getNeeds() == need;
    }

    private static void show(StoredOrder order, PaymentWait.Builder payment) {
        order.change(state ->
                state.waits = state.waits.toBuilder().setPayment(payment).build());
    }

    private static void change(StoredOrder order, Consumer<PaymentWait.Builder> change) {
        Waits.changeList(order, list -> {
            change.accept(list.getPaymentBuilder());
            return list;
        });
    }
}
