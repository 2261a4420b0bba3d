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
        return get(customer.hashCode());
    }

    long get(int customersHashCode) {
        return Math.min(slots[first(customersHashCode)], slots[second(customersHashCode)]);
    }

    void add(int customersHashCode, long amount) {
        slots[first(customersHashCode)] += amount;
        slots[second(customersHashCode)] += amount;
    }

    void raiseTo(String customer, long value) {
        int hash = customer.hashCode();
        slots[first(hash)] = Math.max(slots[first(hash)], value);
        slots[second(hash)] = Math.max(slots[second(hash)], value);
    }

    private static int first(int hash) {
        return spread(hash) >>> ROW_BITS;
    }

    private static int second(int hash) {
        return ROW + (spread(hash) & (ROW - 1));
    }

    /** Fibonacci hashing, since customers' names often differ only in their last digits. */
    private static int spread(int hash) {
        return (hash * 0x9E3779B9) >>> (Integer.SIZE - 2 * ROW_BITS);
    }
}
