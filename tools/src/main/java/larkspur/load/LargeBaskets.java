package larkspur.load;

import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.rng.UniformRandomProvider;

/** Fills a basket to a size with long SKUs. They are random, so that compression does not make the order small again. */
final class LargeBaskets {
    /** An ordinary order is nearly this large. */
    static final int LEAST_BYTES = 1_000;
    /** Leaves room for the address and the token in the API's 256 KiB. */
    static final int MOST_BYTES = 260_000;

    /** Up to {@link #MOST_BYTES_IN_FEW_LINES}, a larger basket has longer SKUs and no more lines than these. */
    private static final int FEW_LINES = 100;

    private static final int MOST_BYTES_IN_FEW_LINES = 64_000;
    /** The API's limit. A SKU of more bytes needs characters of several bytes each. */
    private static final int MOST_SKU_CHARACTERS = 255;
    /** The JSON of a line, apart from its SKU. */
    private static final int LINE_BYTES = 42;

    private LargeBaskets() {}

    static List<String> skus(int basketBytes, UniformRandomProvider random) {
        int lines = Math.min(
                FEW_LINES * Math.ceilDiv(basketBytes, MOST_BYTES_IN_FEW_LINES),
                basketBytes / (LINE_BYTES + MOST_SKU_CHARACTERS));
        return Stream.generate(() -> sku(basketBytes / lines - LINE_BYTES, random))
                .limit(lines)
                .toList();
    }

    /** A CJK ideograph takes three bytes of UTF-8, two more than a letter. */
    private static String sku(int bytes, UniformRandomProvider random) {
        int ideographs = Math.ceilDiv(Math.max(0, bytes - MOST_SKU_CHARACTERS), 2);
        char[] sku = new char[bytes - 2 * ideographs];
        for (int i = 0; i < sku.length; i++) {
            sku[i] = (char) (i < ideographs ? random.nextInt(0x4E00, 0x9FA0) : random.nextInt('A', 'Z' + 1));
        }
        return new String(sku);
    }
}
