package larkspur.platform;

/**
 * A number for each customer, in fixed memory: a count-min sketch. A customer has a slot in each of two rows and reads the
 * lesser, so it is mistaken for a given other customer once in a million.
 */
final class ByCustomer {
    private static final int ROW_BITS = 10;
    private static final int ROW = 1 << ROW_BITS;

    private final long[] slots = new long[2 * ROW];

    long get(String customer) {
        return Math.min(slots[first(customer)], slots[second(customer)]);
    }

    void add(String customer, long amount) {
        slots[first(customer)] += amount;
        slots[second(customer)] += amount;
    }

    void raiseTo(String customer, long value) {
        slots[first(customer)] = Math.max(slots[first(customer)], value);
        slots[second(customer)] = Math.max(slots[second(customer)], value);
    }

    private static int first(String customer) {
        return spread(customer) >>> ROW_BITS;
    }

    private static int second(String customer) {
        return ROW + (spread(customer) & (ROW - 1));
    }

    /** Fibonacci hashing, since customers' names often differ only in their last digits. */
    private static int spread(String customer) {
        return (customer.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - 2 * ROW_BITS);
    }
}
