package larkspur.transport;

/**
 * The calls that follow one commit, as one request. docs/providers.md describes it under Batches. Nobody changes the arrays once they are
 * handed over.
 *
 * @param headers those that apply to every call
 * @param paths the one that each call would have had by itself
 * @param sinceNanos the reading of the loop's clock from which the time-out runs
 */
@SuppressWarnings("ArrayRecordComponent")
public record Batch(Headers headers, String[] paths, byte[] lines, long sinceNanos) {
    public static final int MOST_CALLS = 256;

    /** Hears how each call ends, exactly once, and with all that {@link HttpClient} promises of a single one. */
    public interface Listener {
        void ended(int call, HttpClient.Result result);
    }

    public Batch with(Headers more) {
        return new Batch(headers.with(more), paths, lines, sinceNanos);
    }
}
