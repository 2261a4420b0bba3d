package larkspur.engine.flow;

/** What one service's stores on a node have between them, so that a node that leads many shards takes on no more than with one. */
public final class Share {
    /** Ordinary orders meet the gate's bound on the number of calls long before this. */
    static final long MOST_BYTES_IN_FLIGHT = 16 << 20;

    /** Work on this many bytes costs about as much again as work on none. An ordinary order has a tenth of it. */
    public static final int ORDINARY_BYTES = 2048;

    public final SparePace pace = new SparePace();

    private int stores;
    private long bytesInFlight;

    /** How many the node leads. */
    public int stores() {
        return Math.max(1, stores);
    }

    public void addStores(int count) {
        stores += count;
    }

    /** A follow-up sends no basket, but keeps it in its slot. It has twice the room, so that forward calls can't crowd it out. */
    public boolean hasRoomForCall(boolean forward) {
        return bytesInFlight < (forward ? 1 : 2) * MOST_BYTES_IN_FLIGHT;
    }

    public void addBytesInFlight(int bytes) {
        bytesInFlight += bytes;
    }
}
