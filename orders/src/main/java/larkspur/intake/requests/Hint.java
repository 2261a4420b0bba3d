package larkspur.intake.requests;

/** Tells an order what its provider can tell it again. So a stray copy does no harm, and nothing is lost with it. */
interface Hint extends OrderChange {
    @Override
    default boolean isWrite() {
        return false;
    }

    @Override
    default boolean awaitsBackup() {
        return false;
    }
}
