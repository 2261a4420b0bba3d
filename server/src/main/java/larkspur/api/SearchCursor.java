package larkspur.api;

import com.google.protobuf.ByteString;
import java.util.Base64;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.storefront.OrderSearches;
import larkspur.platform.Buckets;
import larkspur.spi.Bytes;

/**
 * How far an export has got. It names no shard or node, so it stays good for ever.
 *
 * @param from the first key that has not been searched
 * @param buckets how many the next step covers. A shard's work beyond where the archive fills the page is wasted, so this follows
 *     what the last steps have covered
 */
public record SearchCursor(ByteString from, int buckets) {
    static final SearchCursor START = new SearchCursor(OrderKeys.startOf(0), 16);

    private static final String SEPARATOR = ".";

    /** The cursor that begins with a bucket. */
    public static String textAt(int bucket) {
        return new SearchCursor(OrderKeys.startOf(bucket), START.buckets).text();
    }

    /** The first bucket that a node's cursor has not wholly passed. */
    public static int bucketIn(String text) {
        return parse(text).bucket();
    }

    /** The checksum refuses a cursor that was cut short, which would silently repeat orders. */
    static SearchCursor parse(String text) {
        if (text.isEmpty()) {
            return START;
        }
        String[] parts = text.split("\\" + SEPARATOR, -1);
        try {
            SearchCursor cursor = new SearchCursor(
                    ByteString.copyFrom(Base64.getUrlDecoder().decode(parts[parts.length - 1])),
                    Integer.parseInt(parts[0]));
            boolean inRange =
                    cursor.buckets > 0 && cursor.buckets <= Buckets.COUNT && cursor.from.size() >= Short.BYTES;
            if (inRange && cursor.text().equals(text)) {
                return cursor;
            }
        } catch (IllegalArgumentException _) {
            throw Problem.badCursor();
        }
        throw Problem.badCursor();
    }

    boolean isAtEnd() {
        return Bytes.compare(from, OrderKeys.END) >= 0;
    }

    int bucket() {
        return OrderSearches.bucketOf(from);
    }

    /** After a step that covered all of its buckets. */
    SearchCursor wider(ByteString next) {
        return new SearchCursor(next, Math.min(Buckets.COUNT, 2 * buckets));
    }

    /** After a step that was full before its last bucket. The next is a quarter wider, so that it usually fills its page too. */
    SearchCursor fitted(ByteString next) {
        int covered = OrderSearches.bucketOf(next) - bucket() + 1;
        return new SearchCursor(next, Math.min(Buckets.COUNT, covered + covered / 4));
    }

    /** Empty at the end. */
    String text() {
        byte[] key = from.toByteArray();
        return isAtEnd()
                ? ""
                : String.join(
                        SEPARATOR,
                        Integer.toString(buckets),
                        Integer.toHexString(Buckets.hashOf(key)),
                        Base64.getUrlEncoder().withoutPadding().encodeToString(key));
    }
}
