package larkspur.platform;

/**
 * Limits how fast large answers are made, for each customer and for all, and so the time that they take of the loop. Each has a
 * debt, which an answer adds to and time pays off. Counting bytes rather than time keeps a simulation repeatable.
 */
public final class ReadRate {
    /** An answer up to this size, as an ordinary order is, costs little more than its refusal would, and is not counted. */
    public static final int SMALL_BYTES = 4 << 10;

    /** 4 MB a second, which is over a hundred full pages of ordinary orders. */
    private static final long CUSTOMER_NANOS_A_BYTE = 250;
    /** Eight customers' worth. */
    private static final long NODE_NANOS_A_BYTE = CUSTOMER_NANOS_A_BYTE / 8;
    /** For the node this is 16 MB at once, which is half of what a link to another node queues. */
    private static final long MOST_DEBT_NANOS = 500_000_000;

    private final Loop loop;
    private final long originNanos;
    private final ByCustomer paidOffAt = new ByCustomer();
    private long nodePaidOffAt;

    public ReadRate(Loop loop) {
        this.loop = loop;
        this.originNanos = loop.nanoTime();
    }

    /** Whether to start on a customer's read. A node that is halfway to its own limit serves only those with no debt. */
    public boolean allows(String customer) {
        long now = now();
        return nodePaidOffAt - now > MOST_DEBT_NANOS / 2
                ? paidOffAt.get(customer) <= now
                : paidOffAt.get(customer) - now < MOST_DEBT_NANOS;
    }

    /** Counts an answer that has been read, and returns whether it may be sent. */
    public boolean charge(String customer, int bytes) {
        if (bytes <= SMALL_BYTES) {
            return true;
        }
        long now = now();
        paidOffAt.raiseTo(customer, Math.max(now, paidOffAt.get(customer)) + bytes * CUSTOMER_NANOS_A_BYTE);
        if (nodePaidOffAt - now > MOST_DEBT_NANOS) {
            return false;
        }
        nodePaidOffAt = Math.max(now, nodePaidOffAt) + bytes * NODE_NANOS_A_BYTE;
        return true;
    }

    private long now() {
        return loop.nanoTime() - originNanos;
    }
}
