package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.OptionalLong;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Request;

/**
 * One try of an order or of a change to one, as the {@link RefusalFence} sees it.
 *
 * @param order that of a change
 * @param key that of a change. Changes without one are all separate
 * @param sentToken the fencing token in the request
 */
public record KeyedTry(Request request, OrderName order, Optional<String> key, OptionalLong sentToken) {
    /** Enough that a key's row is seldom raised by another key between two tries. */
    private static final int ROWS = 1024;

    /** For any request but a change. */
    public static KeyedTry of(Request request) {
        PlaceOrder place = request.getPlace();
        return new KeyedTry(
                request,
                OrderName.getDefaultInstance(),
                Optional.empty(),
                place.hasFencingToken() ? OptionalLong.of(place.getFencingToken()) : OptionalLong.empty());
    }

    boolean hasKey() {
        return request.hasPlace() || key.isPresent();
    }

    /** The token that the caller sent. */
    OptionalLong token() {
        return request.getTokenIsLent() ? OptionalLong.empty() : sentToken;
    }

    /** Changes are refused even in a healthy shop, so they have rows of their own, and cost new orders nothing. */
    int sharedRow() {
        if (request.hasPlace()) {
            return Math.floorMod(
                    OrderKeys.keyDigestIn(name()).asReadOnlyByteBuffer().getInt(), ROWS);
        }
        return ROWS + Math.floorMod(keyOfChange().hashCode(), ROWS);
    }

    /** The customer's bucket, then a digest. No order's key has a line break, so a change never has an order's name. */
    ByteString name() {
        if (request.hasPlace()) {
            return ClientKeys.keyOf(request.getPlace()).row();
        }
        String customer = order.getCustomer();
        String key = request.getKindCase().getNumber() + "\n" + keyOfChange();
        return OrderKeys.keyNameOf(OrderRef.prefixOf(customer), ClientKeys.digestOf(customer, key));
    }

    private String keyOfChange() {
        return order.getId() + key.orElseThrow();
    }
}
