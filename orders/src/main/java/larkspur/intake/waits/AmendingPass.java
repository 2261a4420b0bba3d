package larkspur.intake.waits;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import larkspur.events.CallRequest;
import larkspur.events.PackedBasket;
import larkspur.events.ShortLines;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.LineUnits;
import larkspur.events.v1.Step;
import larkspur.intake.keys.ClientKeys;
import larkspur.intake.orders.Baskets;
import larkspur.intake.orders.ErasedParts;
import larkspur.intake.orders.OrderState;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.AskedAmendment;
import larkspur.intake.v1.PassWait;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Wait;
import larkspur.spi.Bytes;

/** Judges what a pass asks to change. Quantities and the total may only fall, so that the hold and the reservation always cover the order. */
public record AmendingPass(PassWait request) {
    /** The rest of a memo is for the pass's time and author. */
    private static final int MOST_NOTED_BYTES = CallRequest.MOST_MEMO_BYTES - 1100;

    private static final String QUANTITIES = "quantities";
    private static final String ADJUSTMENTS = "adjustments";

    /** Tells this pass from any other of the order's. */
    public Amendment.Receipt receipt() {
        AskedAmendment.Builder rest = asked().toBuilder();
        Amendment.Receipt.Builder receipt = Amendment.Receipt.newBuilder();
        if (asked().hasShipTo()) {
            receipt.setAddressDigest(digest(asked().getShipTo()));
            rest.setShipTo(Address.getDefaultInstance());
        }
        return receipt.setDigest(digest(rest.build())).build();
    }

    /** How this pass compares with those that have amended the order. */
    enum Match {
        SAME,
        /** An erasure or a restore has taken the address, so nobody can tell whether that is the same too. */
        SAME_BUT_FOR_ADDRESS,
        NONE
    }

    Match match(Amendment amendment) {
        Amendment.Receipt own = receipt();
        if (amendment.getReceiptsList().contains(own)) {
            return Match.SAME;
        }
        return amendment
                        .getReceiptsList()
                        .contains(own.toBuilder().clearAddressDigest().build())
                ? Match.SAME_BUT_FOR_ADDRESS
                : Match.NONE;
    }

    /** What the order would be after this pass. */
    Amendment result(StoredOrder order, int place) {
        OrderState state = order.state();
        Amendment.Builder next = state.waits.hasAmendment()
                ? state.waits.getAmendment().toBuilder()
                : Amendment.newBuilder().setOriginalTotal(state.total);
        next.addReceipts(receipt()).setPlace(place);
        long adjustedBy =
                state.total - PackedBasket.of(Amendments.basketOf(order)).sumOfLines();
        if (asked().getQuantitiesCount() > 0) {
            next.clearQuantities().addAllQuantities(asked().getQuantitiesList());
        }
        if (asked().hasAdjustments()) {
            next.setAdjustments(asked().getAdjustments());
            adjustedBy = asked().getAdjustedBy();
        }
        if (asked().hasShipTo()) {
            next.setShipTo(asked().getShipTo()).setAddressId(order.tx().random().nextLong() | 1);
        }
        long sumOfLines =
                PackedBasket.of(Baskets.amended(order.basket(), next.build())).sumOfLines();
        return next.setTotal(sumOfLines + adjustedBy).build();
    }

    /** Also for a pass that asks for no change, since a shortage may call for one. */
    Optional<Reply.Builder> refusal(StoredOrder order, Wait wait) {
        if (request.hasAmendment() && wait.getTerms().getBefore() == Step.DONE) {
            return refuse(firstField(), "can't be changed by a wait before confirm, since the order is booked by then");
        }
        if (!request.getUnableAdapter().isEmpty()) {
            return refuse(
                    firstField(),
                    "can't be changed, since %s does not declare the ability amendments"
                            .formatted(request.getUnableAdapter()));
        }
        ByteString encoded = Amendments.basketOf(order);
        List<Integer> ordered = Bytes.decode(Basket.parser(), encoded).getLinesList().stream()
                .map(Line::getQuantity)
                .toList();
        List<Integer> wanted = asked().getQuantitiesCount() == 0 ? ordered : asked().getQuantitiesList();
        return refusalOfQuantities(ordered, wanted, wait)
                .or(() -> {
                    if (!wanted.equals(ordered)
                            && !asked().hasAdjustments()
                            && !Bytes.decode(Basket.parser(), encoded)
                                    .getAdjustments()
                                    .isEmpty()) {
                        return refuse(
                                ADJUSTMENTS,
                                "is missing: the order has some, and Larkspur prices nothing. Send them as they are to be now, or [] for none");
                    }
                    return request.hasAmendment()
                            ? refusalOfResult(order.state(), order.currency(), result(order, 0))
                            : Optional.empty();
                })
                .or(() -> refusalAsTooEarly(wait));
    }

    /** An amendment reaches only the steps after its wait. Those before it would still hold and reserve the original, but use no address. */
    private Optional<Reply.Builder> refusalAsTooEarly(Wait wait) {
        return wait.getState() == Wait.State.AHEAD && (asked().getQuantitiesCount() > 0 || asked().hasAdjustments())
                ? refuse(
                        firstField(),
                        "can't be changed yet, since the order has not reached this wait. Send the pass again once the wait is open")
                : Optional.empty();
    }

    private static Optional<Reply.Builder> refusalOfQuantities(List<Integer> ordered, List<Integer> wanted, Wait wait) {
        if (wanted.size() != ordered.size()) {
            return refuse(
                    QUANTITIES,
                    "must have one entry for each of the order's %d lines, with 0 for a dropped one, and has %d"
                            .formatted(ordered.size(), wanted.size()));
        }
        for (int line = 0; line < ordered.size(); line++) {
            if (wanted.get(line) > ordered.get(line)) {
                return refuse(entry(line), "may only fall, and is %d now".formatted(ordered.get(line)));
            }
        }
        for (LineUnits reserved : ShortLines.read(wait.getShortLines())) {
            if (wanted.get(reserved.getLine()) > reserved.getQuantity()) {
                return refuse(
                        entry(reserved.getLine()),
                        "must be at most %d, which is all that the warehouse has".formatted(reserved.getQuantity()));
            }
        }
        return wanted.stream().allMatch(quantity -> quantity == 0)
                ? refuse(QUANTITIES, "must leave at least one unit. To drop everything, cancel the order")
                : Optional.empty();
    }

    private Optional<Reply.Builder> refusalOfResult(OrderState order, String currency, Amendment result) {
        String field = asked().hasAdjustments() ? ADJUSTMENTS : firstField();
        long least = order.free ? 0 : 1;
        if (result.getTotal() > order.total || result.getTotal() < least) {
            return refuse(
                    field,
                    order.free
                            ? "must keep this free order's total at 0, and make it %d".formatted(result.getTotal())
                            : "must leave a total from 1 to the present %d, and make it %d"
                                    .formatted(order.total, result.getTotal()));
        }
        long step = request.getAmountStepsOrDefault(currency, 1);
        if (result.getTotal() % step != 0) {
            return refuse(
                    field,
                    "must leave a total that is a multiple of %d, since the payment provider counts %s in such steps, and make it %d"
                            .formatted(step, currency, result.getTotal()));
        }
        int bytes = ErasedParts.removedFrom(result).getSerializedSize();
        return bytes > MOST_NOTED_BYTES
                ? refuse(
                        field,
                        "make the amendment %d bytes long, and a provider's note has room for %d. Join adjustments, or shorten their labels"
                                .formatted(bytes, MOST_NOTED_BYTES))
                : Optional.empty();
    }

    private AskedAmendment asked() {
        return request.getAmendment();
    }

    private String firstField() {
        return asked().getQuantitiesCount() > 0 ? QUANTITIES : asked().hasAdjustments() ? ADJUSTMENTS : "ship_to";
    }

    private long digest(MessageLite part) {
        String text = request.getName() + " " + HexFormat.of().formatHex(part.toByteArray());
        return Bytes.longAt(ClientKeys.digestOf(request.getOrder().getCustomer(), text), 0);
    }

    private static String entry(int line) {
        return QUANTITIES + "[" + line + "]";
    }

    private static Optional<Reply.Builder> refuse(String field, String cause) {
        return Optional.of(
                Refusals.of(Refusal.NOT_AMENDABLE).setRefusedField(field).setRefusalCause(cause));
    }
}
