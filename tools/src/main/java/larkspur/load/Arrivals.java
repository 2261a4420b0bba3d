package larkspur.load;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongFunction;
import larkspur.platform.Buckets;

/**
 * The bucket of each order's customer. Every lane asks that of every order of the whole sale, and all ask at about the same time,
 * so the first to come draws a block of orders for the others. Two that come at once draw the same block.
 */
final class Arrivals {
    private static final int BLOCK_ORDERS = 128;
    private static final int KEPT_BLOCKS = 4096;

    private static final class Block {
        final long number;
        final int[] buckets = new int[BLOCK_ORDERS];

        Block(long number) {
            this.number = number;
        }
    }

    private final LongFunction<String> customers;
    private final AtomicReferenceArray<Block> kept = new AtomicReferenceArray<>(KEPT_BLOCKS);

    Arrivals(LongFunction<String> customers) {
        this.customers = customers;
    }

    int bucket(long order) {
        long number = order / BLOCK_ORDERS;
        int slot = (int) (number % KEPT_BLOCKS);
        Block block = kept.get(slot);
        if (block == null || block.number != number) {
            block = new Block(number);
            for (int i = 0; i < BLOCK_ORDERS; i++) {
                block.buckets[i] = Buckets.of(customers.apply(number * BLOCK_ORDERS + i));
            }
            kept.set(slot, block);
        }
        return block.buckets[(int) (order % BLOCK_ORDERS)];
    }
}
