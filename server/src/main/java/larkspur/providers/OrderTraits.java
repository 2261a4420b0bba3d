package larkspur.providers;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import larkspur.events.CallRequest;
import larkspur.events.OrderRef;
import larkspur.events.PackedBasket;
import larkspur.spi.Call;
import larkspur.spi.Subject;
import larkspur.spi.UnreadableException;

/** Hashes a call's customer, card and items, by which the gate tells some orders' trouble from the provider's. For one thread. */
final class OrderTraits {
    private static final int MOST_ITEMS = 16;

    private final PackedBasket basket = new PackedBasket();

    int[] of(Subject order, Call call) {
        IntStream.Builder hashes = IntStream.builder();
        hashes.add(Arrays.hashCode(new OrderRef(order.key()).customerUtf8()));
        String token = CallRequest.in(call).paymentToken();
        if (!token.isEmpty()) {
            hashes.add(~token.hashCode());
        }
        try {
            basket.read(order.body());
        } catch (UnreadableException _) {
            // The call reports that when it is made.
            return hashes.build().toArray();
        }
        for (int line = 0; line < Math.min(basket.lines(), MOST_ITEMS); line++) {
            basket.sku(
                    line,
                    (bytes, offset, length) ->
                            hashes.add(ByteBuffer.wrap(bytes, offset, length).hashCode()));
        }
        return hashes.build().distinct().toArray();
    }
}
