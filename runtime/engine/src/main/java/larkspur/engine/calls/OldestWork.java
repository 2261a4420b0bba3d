package larkspur.engine.calls;

/**
 * The piece of work of one kind that has been outstanding for the longest.
 *
 * @param kind for operators, such as "capture" or "event"
 * @param replayed whether an operator's replay began it. Such work waits behind new orders
 * @param pending whether the provider has said that it is still working on it
 * @param ageMillis may be short of the true age after a change of leader, and is never over it
 * @param error what its last attempt met, or ""
 */
public record OldestWork(String kind, boolean replayed, boolean pending, long ageMillis, String error) {
    /** The kind of a timer's row that is due. */
    public static final String TIMEOUT = "timeout";
}
