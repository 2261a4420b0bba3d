package larkspur.intake.keys;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import larkspur.events.OrderRef;
import larkspur.intake.requests.OrderChange;
import larkspur.intake.v1.Request;

/** One try of an order or of a change to one, as the {@link RefusalFence} sees it. */
record KeyedTry(Request request) {
    /** Enough that a key's row is seldom raised by another key between two tries. */
    private static final int ROWS = 1024;

    boolean hasKey() {
        return request.hasPlace()
                || OrderChange.of(request).flatMap(OrderChange::key).isPresent();
    }

    /** The token that the caller sent. */
    OptionalLong token() {
        if (request.getTokenIsLent()) {
            return OptionalLong.empty();
        }
        return request.hasPlace()
                ? OrderChange.given(
                        request.getPlace().hasFencingToken(), request.getPlace().getFencingToken())
                : change().token();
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
        String customer = change().order().getCustomer();
        String key = request.getKindCase().getNumber() + "\n" + keyOfChange();
        return ClientKeys.nameOf(OrderRef.prefixOf(customer), ClientKeys.digestOf(customer, key));
    }

    private String keyOfChange() {
        return change().order().getId() + change().key().orElseThrow();
    }

    private OrderChange change() {
        return OrderChange.of(request).orElseThrow();
    }
}
