package larkspur.intake.saga;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.zip.CRC32C;
import larkspur.events.PackedBasket;

/**
 * The SKUs that this node suspects of being sold out. It only chooses the orders to ask the warehouse about, so it is kept in memory,
 * by checksum, and may be wrong either way.
 */
final class SoldOutSkus {
    private static final int MOST = 10_000;

    private final SequencedSet<Integer> suspects = new LinkedHashSet<>();
    private final PackedBasket baskets = new PackedBasket();
    private final CRC32C checksum = new CRC32C();
    private final PackedBasket.Sink summing = checksum::update;

    boolean hasAnyOf(PackedBasket basket) {
        if (suspects.isEmpty()) {
            return false;
        }
        for (int line = basket.lines() - 1; line >= 0; line--) {
            if (suspects.contains(skuOf(basket, line))) {
                return true;
            }
        }
        return false;
    }

    /** The warehouse doesn't say which line it lacks. So all are suspected, unless one that is suspected already explains it. */
    void noteOutOfStock(ByteString encoded) {
        PackedBasket basket = baskets.read(encoded);
        if (hasAnyOf(basket)) {
            return;
        }
        for (int line = basket.lines() - 1; line >= 0; line--) {
            if (suspects.add(skuOf(basket, line)) && suspects.size() > MOST) {
                suspects.removeFirst();
            }
        }
    }

    void noteInStock(ByteString encoded) {
        PackedBasket basket = baskets.read(encoded);
        for (int line = basket.lines() - 1; line >= 0; line--) {
            suspects.remove(skuOf(basket, line));
        }
    }

    private int skuOf(PackedBasket basket, int line) {
        checksum.reset();
        basket.sku(line, summing);
        return (int) checksum.getValue();
    }
}
