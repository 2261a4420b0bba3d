package larkspur.intake.waits;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.events.CardKeys;
import larkspur.events.v1.Step;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.orders.Tally;
import larkspur.intake.v1.PaymentWait;
import larkspur.intake.v1.PaymentWait.Card;
import larkspur.intake.v1.Status;
import larkspur.platform.Feature;

/** The cards that a shopper has given in place of declined ones. Each records whether it was tried, so its request has one answer for good. */
public final class Cards {
    /** What the request that gave a card is told. */
    public enum Outcome {
        UNDECIDED,
        TRIED,
        NEVER_TRIED
    }

    private Cards() {}

    /** A restore may have lost the key. The token then shows that the request is a repeat. */
    public static Optional<Card> find(OrderState order, long key, String token) {
        List<Card> cards = order.waits.getPayment().getCardsList();
        return cards.stream()
                .filter(card -> card.getKey() == key)
                .findFirst()
                .or(() -> cards.stream()
                        .filter(card -> card.getKey() == 0 && card.getTokenHash() == CardKeys.hashOf(token))
                        .findFirst());
    }

    /** A card that was on its way when the order was cancelled is known to be untried only once payment has had its last word. */
    public static Outcome outcomeOf(OrderState order, Card card) {
        if (card.getUntried()) {
            return !order.isFinal() || order.tally() == Tally.FINISHING ? Outcome.UNDECIDED : Outcome.NEVER_TRIED;
        }
        // Below cluster version 7 no card is marked.
        boolean isBeingTried = order.status == Status.PENDING
                && order.isMoving()
                && order.isUndecided()
                && order.step == Step.PAYMENT
                && card.equals(order.waits.getPayment().getCardsList().getLast());
        return isBeingTried ? Outcome.UNDECIDED : Outcome.TRIED;
    }

    static void add(StoredOrder order, long key, String token) {
        Card card = Card.newBuilder()
                .setKey(key)
                .setTokenHash(CardKeys.hashOf(token))
                .setUntried(Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion()))
                .build();
        Waits.changeList(
                order, list -> list.setPayment(list.getPayment().toBuilder().addCards(card)));
    }

    /** Payment has a verdict. It is on the last card, since each is given only after the verdict on the one before. */
    static void tried(StoredOrder order) {
        change(order, Card.Builder::clearUntried);
    }

    /** The same for the card with this {@linkplain CardKeys name}. Of an order that is being cancelled, payment tells only when it voids the hold. */
    public static void tried(StoredOrder order, String name) {
        change(order, card -> card.setUntried(card.getUntried() && !nameOf(card).equals(name)));
    }

    /** A request that finds its order stuck is told that the replay will try the card. Its repeats get the same answer, whatever follows. */
    public static void keepForReplay(StoredOrder order) {
        if (order.status() == Status.STUCK && order.state().isUndecided()) {
            tried(order);
        }
    }

    /** A final order keeps only the hashes that it still needs. */
    static void follow(StoredOrder order) {
        OrderState state = order.state();
        if (state.hasBeenAuthorized() || state.status == Status.CONFIRMED) {
            tried(order);
        }
        if (state.isFinal()) {
            boolean owed = state.tally() == Tally.FINISHING;
            change(order, card -> {
                if (card.getKey() != 0 && !(card.getUntried() && owed)) {
                    card.clearTokenHash();
                }
            });
        }
    }

    /** Takes the provider's word for which cards it has tried. */
    public static void recover(StoredOrder order, List<String> triedNames) {
        List<String> known = new ArrayList<>(order.state().waits.getPayment().getCardsList().stream()
                .map(Cards::nameOf)
                .toList());
        for (String name : triedNames) {
            if (known.remove(name)) {
                tried(order, name);
            } else if (!order.state().isFinal()
                    && Feature.RECORDED_OUTCOMES.isOnAt(order.tx().clusterVersion())) {
                Card lost = Card.newBuilder()
                        .setTokenHash(Integer.parseUnsignedInt(name))
                        .build();
                Waits.changeList(
                        order,
                        list -> list.setPayment(list.getPayment().toBuilder().addCards(lost)));
            }
        }
    }

    static String nameOf(PaymentWait.CardOrBuilder card) {
        return Integer.toUnsignedString(card.getTokenHash());
    }

    private static void change(StoredOrder order, Consumer<Card.Builder> change) {
        if (order.state().waits.getPayment().getCardsCount() > 0) {
            Waits.changeList(order, list -> {
                list.getPaymentBuilder().getCardsBuilderList().forEach(change);
                return list;
            });
        }
    }
}
