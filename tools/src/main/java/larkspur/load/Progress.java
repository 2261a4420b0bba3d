package larkspur.load;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A run at one moment. Counts are of orders, since the start. Latencies are of the requests that ended in the last second,
 * and null if none did.
 *
 * @param settling the offer is over, and the load is finding out which orders have settled
 * @param settled seen final so far
 */
public record Progress(
        long second,
        boolean settling,
        long offered,
        long accepted,
        long refused,
        long unknown,
        long errors,
        long settled,
        @Nullable Double acceptP99Ms,
        @Nullable Double readP99Ms,
        @Nullable Double listP99Ms) {

    static Progress of(long second, boolean settling, Tally total, Tally lately) {
        return new Progress(
                second,
                settling,
                total.get(Tally.OFFERED),
                total.get(Tally.ACCEPTED),
                total.refused(),
                total.get(Tally.UNKNOWN),
                total.get(Tally.ERRORS),
                total.get(Tally.SETTLED),
                lately.millis(Tally.Kind.ACCEPT, 99),
                lately.millis(Tally.Kind.READ, 99),
                lately.millis(Tally.Kind.LIST, 99));
    }

    /** One line for a person. */
    public String describe() {
        if (settling) {
            return String.format(Locale.ROOT, "%4ds  settling: %,d of %,d seen final", second, settled, accepted);
        }
        return String.format(Locale.ROOT, "%4ds  offered %,d  accepted %,d", second, offered, accepted)
                + count("settled", settled)
                + count("refused", refused)
                + count("unknown", unknown)
                + count("errors", errors)
                + p99("accept", acceptP99Ms)
                + p99("read", readP99Ms)
                + p99("list", listP99Ms);
    }

    private static String count(String name, long orders) {
        return orders == 0 ? "" : String.format(Locale.ROOT, "  %s %,d", name, orders);
    }

    private static String p99(String name, @Nullable Double millis) {
        return millis == null ? "" : "  " + name + " p99 " + millis + " ms";
    }
}
