package larkspur.intake.orders;

import com.google.protobuf.ByteString;
import larkspur.events.PackedBasket;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.Amendment;
import larkspur.intake.v1.OrderRow;
import larkspur.spi.Bytes;
import larkspur.spi.Subject;

/** An order's basket, as amendments, erasures and restores have left it. */
public final class Baskets {
    private Baskets() {}

    /**
     * A subject's body never changes, so a slot or a step may still have a lost order's basket without lines. The order's state then carries the
     * whole one, since a spill must read no row.
     */
    public static ByteString of(Subject order, OrderState state) {
        ByteString carried = state.laterFields.isEmpty()
                ? ByteString.EMPTY
                : Bytes.decode(OrderRow.parser(), state.laterFields).getBasket();
        ByteString whole = carried.isEmpty() ? order.body() : carried;
        return state.erased ? withoutPersonalData(whole) : whole;
    }

    public static void carryIfMissing(Subject order, OrderState state, ByteString basket) {
        if (!PackedBasket.hasLines(of(order, state)) && PackedBasket.hasLines(basket)) {
            state.laterFields = state.laterFields.concat(
                    OrderRow.newBuilder().setBasket(basket).build().toByteString());
        }
    }

    /** The basket as readers see it. */
    public static ByteString amended(ByteString basket, Amendment amendment) {
        // A restore may have lost the lines.
        if (amendment.getReceiptsCount() == 0 || !PackedBasket.hasLines(basket)) {
            return basket;
        }
        Basket.Builder amended = Bytes.decode(Basket.parser(), basket).toBuilder();
        for (int line = 0; line < amendment.getQuantitiesCount(); line++) {
            amended.getLinesBuilder(line).setQuantity(amendment.getQuantities(line));
        }
        if (amendment.hasAdjustments()) {
            amended.setAdjustments(amendment.getAdjustments());
        }
        if (amendment.hasShipTo()) {
            amended.setShipTo(amendment.getShipTo());
        } else if (lacksAddress(amendment)) {
            amended.clearShipTo();
        }
        return amended.build().toByteString();
    }

    /** Whether the order has a new address that is no longer known. */
    public static boolean lacksAddress(Amendment amendment) {
        return amendment.getAddressId() != 0 && !amendment.hasShipTo();
    }

    public static ByteString withoutPersonalData(ByteString basket) {
        Basket.Builder rest = Bytes.decode(Basket.parser(), basket).toBuilder()
                .clearShipTo()
                .clearMetadata()
                .clearPrivateMetadata();
        rest.getLinesBuilderList().forEach(Line.Builder::clearMetadata);
        if (rest.hasCheckout()) {
            rest.getCheckoutBuilder().clearReturnUrl();
        }
        return rest.build().toByteString();
    }
}
