package larkspur.platform;

/** The bytes that clients' requests and answers may hold on one node, and each customer's part of them. Use it on the loop. */
public final class MemoryBudget {
    /** What the launcher gives a node. */
    public static final long DEFAULT_HEAP_BYTES = 1536L << 20;

    /** The rest of the heap is for rows, log entries, calls to providers and the collector's working room. */
    private static final int PARTS_OF_HEAP = 4;
    /** A customer may hold this part of what is free, so however many take their fill, there is room for one who holds nothing. */
    private static final int PARTS_OF_FREE = 8;
    /** What may be held for seconds leaves this part of the budget to orders and plain reads. */
    private static final int PARTS_KEPT_FOR_BRIEF = 4;

    private final long limitBytes;
    private final ByCustomer held = new ByCustomer();
    private long heldBytes;

    public MemoryBudget(long heapBytes) {
        limitBytes = heapBytes / PARTS_OF_HEAP;
    }

    /** Takes the bytes, to be {@linkplain #release released} later, or returns false and takes nothing. */
    public boolean tryHold(String customer, long bytes) {
        return tryHold(customer, bytes, limitBytes);
    }

    /** The same, for what waits on a change or on the archive. */
    public boolean tryHoldForLong(String customer, long bytes) {
        return tryHold(customer, bytes, limitBytes - limitBytes / PARTS_KEPT_FOR_BRIEF);
    }

    public void release(String customer, long bytes) {
        release(customer.hashCode(), bytes);
    }

    /** For a caller that would have to fetch the customer's id from memory only for this. */
    public void release(int customersHashCode, long bytes) {
        held.add(customersHashCode, -bytes);
        heldBytes -= bytes;
    }

    /** Counts bytes that belong to no known customer and have a limit of their own. A negative number frees them. */
    public void count(long bytes) {
        heldBytes += bytes;
    }

    public long heldBytes() {
        return heldBytes;
    }

    private boolean tryHold(String customer, long bytes, long ceilingBytes) {
        if (held.get(customer) + bytes > (ceilingBytes - heldBytes) / PARTS_OF_FREE) {
            return false;
        }
        held.add(customer.hashCode(), bytes);
        heldBytes += bytes;
        return true;
    }
}
