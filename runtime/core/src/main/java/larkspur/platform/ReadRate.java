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
    /** When the last of all debts is paid off. */
    private long allPaidOffAt;
    /** Debts only shrink until the next charge, so if none was large then, neither the clock nor the customer's need be read. */
    private boolean lightlyUsed = true;

    public ReadRate(Loop loop) {
        this.loop = loop;
        this.originNanos = loop.nanoTime();
    }

    /** Whether to start on a customer's read. A node that is halfway to its own limit serves only those with no debt. */
    public boolean allows(String customer) {
        if (lightlyUsed) {
            return true;
        }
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
        long customerPaidOffAt = Math.max(now, paidOffAt.get(customer)) + bytes * CUSTOMER_NANOS_A_BYTE;
        paidOffAt.raiseTo(customer, customerPaidOffAt);
        boolean allowed = nodePaidOffAt - now <= MOST_DEBT_NANOS;
        if (allowed) {
            nodePaidOffAt = Math.max(now, nodePaidOffAt) + bytes * NODE_NANOS_A_BYTE;
        }
        allPaidOffAt = Math.max(allPaidOffAt, Math.max(customerPaidOffAt, nodePaidOffAt));
        lightlyUsed = allPaidOffAt - now <= MOST_DEBT_NANOS / 2;
        return allowed;
    }

    private long now() {
        return loop.nanoTime() - originNanos;
    }
}
