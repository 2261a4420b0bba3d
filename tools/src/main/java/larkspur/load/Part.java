package larkspur.load;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import larkspur.platform.Buckets;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * One of several equal ranges of buckets, and so of customers. Shards are ranges of buckets too, so a part meets few of them.
 *
 * @param number counted from 1
 */
public record Part(int number, int of) {
    public static final Part WHOLE = new Part(1, 1);

    public Part {
        if (number < 1 || number > of) {
            throw new IllegalArgumentException("there is no part " + number + " of " + of);
        }
    }

    public boolean has(String customer) {
        return hasBucket(Buckets.of(customer));
    }

    boolean hasBucket(int bucket) {
        return Buckets.shardOf(bucket, of) == number - 1;
    }

    public int firstBucket() {
        return Math.ceilDiv((number - 1) * Buckets.COUNT, of);
    }

    /** One past its last. */
    public int endBucket() {
        return Math.ceilDiv(number * Buckets.COUNT, of);
    }

    /** Those of a provider's regions that serve these customers, in their order. */
    public List<Integer> regions(int count) {
        return IntStream.rangeClosed(Buckets.shardOf(firstBucket(), count), Buckets.shardOf(endBucket() - 1, count))
                .boxed()
                .toList();
    }

    @Override
    public String toString() {
        return number + "/" + of;
    }

    /** Reads {@code 2/8} or {@code 2 of 8}. */
    public static final class Converter implements ITypeConverter<Part> {
        private static final int MOST = 1_024;
        private static final Pattern PART = Pattern.compile("\\s*(\\d{1,9})\\s*(?:/|of)\\s*(\\d{1,9})\\s*");

        @Override
        public Part convert(String typed) {
            Matcher part = PART.matcher(typed);
            try {
                if (part.matches() && Integer.parseInt(part.group(2)) <= MOST) {
                    return new Part(Integer.parseInt(part.group(1)), Integer.parseInt(part.group(2)));
                }
                throw new IllegalArgumentException();
            } catch (IllegalArgumentException _) {
                throw new TypeConversionException(
                        "'%s' is not a part like 2/8. Parts count from 1, and there are at most %d"
                                .formatted(typed, MOST));
            }
        }
    }
}
