package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import larkspur.events.OrderRef;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Request;

/** One try of an order, a refund, a shipment or an action on one order, as the {@link RefusalFence} sees it. */
record KeyedTry(Request request) {
    /** Enough that a key's row is seldom raised by another key between two tries. */
    private static final int ROWS = 1024;

    /** Actions without a key are all separate requests. */
    boolean hasKey() {
        return request.hasPlace() || request.hasRefund() || request.hasAddShipment() || request.getActionKey() != 0;
    }

    /** The token that the caller sent. */
    OptionalLong token() {
        if (request.getTokenIsLent()) {
            return OptionalLong.empty();
        }
        return switch (request.getKindCase()) {
            case PLACE ->
                given(request.getPlace().hasFencingToken(), request.getPlace().getFencingToken());
            case REFUND ->
                given(request.getRefund().hasFencingToken(), request.getRefund().getFencingToken());
            case ADD_SHIPMENT ->
                given(
                        request.getAddShipment().hasFencingToken(),
                        request.getAddShipment().getFencingToken());
            default -> given(request.hasActionToken(), request.getActionToken());
        };
    }

    /** Changes are refused even in a healthy shop, so they have rows of their own, and cost new orders nothing. */
    int sharedRow() {
        if (request.hasPlace()) {
            return Math.floorMod(
                    ClientKeys.digestOf(name()).asReadOnlyByteBuffer().getInt(), ROWS);
        }
        return ROWS + Math.floorMod(keyOfChange().hashCode(), ROWS);
    }

    /** The customer's bucket, then a digest. No order's key has a line break, so a change never has an order's name. */
    ByteString name() {
        if (request.hasPlace()) {
            return ClientKeys.keyOf(request.getPlace()).row();
        }
        String customer = order().getCustomer();
        String key = request.getKindCase().getNumber() + "\n" + keyOfChange();
        return ClientKeys.nameOf(OrderRef.prefixOf(customer), ClientKeys.digestOf(customer, key));
    }

    private String keyOfChange() {
        return order().getId()
                + switch (request.getKindCase()) {
                    case REFUND -> request.getRefund().getKey();
                    case ADD_SHIPMENT ->
                        Long.toString(request.getAddShipment().getShipment().getKeyDigest());
                    default -> Long.toString(request.getActionKey());
                };
    }

    private OrderName order() {
        return switch (request.getKindCase()) {
            case REFUND -> request.getRefund().getOrder();
            case ADD_SHIPMENT -> request.getAddShipment().getOrder();
            case REPLAY -> request.getReplay();
            case CANCEL -> request.getCancel();
            default -> request.getDismiss();
        };
    }

    private static OptionalLong given(boolean present, long token) {
        return present ? OptionalLong.of(token) : OptionalLong.empty();
    }
}
