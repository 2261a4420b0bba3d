package larkspur.saga;

/** What one service's stores on a node have between them, so that a node that leads many shards takes on no more than with one. */
final class Share {
    /** Ordinary orders meet the gate's bound on the number of calls long before this. */
    static final long MOST_BYTES_IN_FLIGHT = 16 << 20;

    /** Work on this many bytes costs about as much again as work on none. An ordinary order has a tenth of it. */
    static final int ORDINARY_BYTES = 2048;

    private int stores;
    private long bytesInFlight;

    /** How many the node leads. */
    int stores() {
        return Math.max(1, stores);
    }

    void addStores(int count) {
        stores += count;
    }

    /** Follow-ups go all the same: they name no basket, and so are small. */
    boolean hasRoomForForwardCall() {
        return bytesInFlight < MOST_BYTES_IN_FLIGHT;
    }

    void addBytesInFlight(int bytes) {
        bytesInFlight += bytes;
    }
}
