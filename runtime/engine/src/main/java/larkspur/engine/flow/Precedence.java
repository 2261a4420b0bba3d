package larkspur.engine.flow;

/**
 * Chooses whose work an overloaded node takes. Each customer has a rank, so that one shopper's tries fare alike: those who get in do so
 * at once, and without a lottery that makes everybody try again. The ranks turn slowly, and a small part of the room goes to work that
 * has been turned away before, so that a crowd shuts nobody out.
 */
final class Precedence {
    /** Every customer has each rank once in this time. It is long against a client's tries. */
    private static final long TURN_NANOS = 120_000_000_000L;

    /** The golden ratio, which spreads the buckets of any shard evenly over the ranks. */
    private static final double SPREAD = 0.6180339887498949;

    private static final double PART_FOR_RETURNS = 0.1;
    private static final double MOST_RETURNS_AT_ONCE = 20;

    /** Ten seconds' worth under heavy overload, in a megabyte. A prime, so that similar keys spread. */
    private static final int REFUSALS_REMEMBERED = 262_139;

    private int[] refusedKeys = {};
    private double roomForReturns = MOST_RETURNS_AT_ONCE;
    private boolean isReturn;

    /** The node has room for so much more work in all. */
    void allow(double orders) {
        roomForReturns = Math.min(MOST_RETURNS_AT_ONCE, roomForReturns + PART_FOR_RETURNS * orders);
    }

    void beginNext() {
        isReturn = false;
    }

    /** @param leastRank from 0, which admits everybody, to 1 */
    boolean admits(int bucket, int keyHash, double leastRank, long nowNanos) {
        double rank = bucket * SPREAD + (double) Math.floorMod(nowNanos, TURN_NANOS) / TURN_NANOS;
        if (rank - Math.floor(rank) > leastRank) {
            return true;
        }
        if (refusedKeys.length == 0) {
            refusedKeys = new int[REFUSALS_REMEMBERED];
        }
        int place = Math.floorMod(keyHash, refusedKeys.length);
        isReturn = refusedKeys[place] == keyHash && roomForReturns >= 1;
        refusedKeys[place] = keyHash;
        return isReturn;
    }

    /** The work that was last asked about has been taken. */
    void taken() {
        roomForReturns -= isReturn ? 1 : 0;
    }
}
