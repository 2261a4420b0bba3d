package larkspur.transport;

import larkspur.platform.Descriptors;

/**
 * What one client may use.
 *
 * @param connections those that are opening or only finish their calls count too
 * @param waitingBytes of all requests that wait to be sent
 * @param answerBytes of one answer's body
 * @param readingBytes of all answers that have begun and not ended
 * @param resets streams that one HTTP/2 connection resets before it is replaced
 */
public record ClientLimits(int connections, long waitingBytes, int answerBytes, long readingBytes, int resets) {
    /** For calling Larkspur's own servers, which give long lists and take any number of resets. */
    public static final ClientLimits DEFAULT = new ClientLimits(64, 256 << 20, 16 << 20, 512 << 20, Integer.MAX_VALUE);

    /** Some 30,000 ordinary calls, or 500 of the largest. */
    private static final int PROVIDER_WAITING_BYTES = 32 << 20;
    /** A look-up of a thousand ordinary verdicts fits. */
    private static final int PROVIDER_ANSWER_BYTES = 256 << 10;
    /** Answers are small and arrive whole, so only a faulty provider comes near this. */
    private static final int PROVIDER_READING_BYTES = 16 << 20;
    /** Servers take many resets for an attack and drop the connection with all its calls. Netty's default allows 200. */
    private static final int PROVIDER_RESETS = 100;

    /** An equal share of a provider's limits, so that a region in trouble takes nothing from another. */
    public static ClientLimits ofProviderRegion(int regions) {
        return new ClientLimits(
                Math.max(1, Descriptors.forProvider() / regions),
                PROVIDER_WAITING_BYTES / regions,
                PROVIDER_ANSWER_BYTES,
                PROVIDER_READING_BYTES / regions,
                PROVIDER_RESETS);
    }

    /** A look-up lists every try that had no verdict, so a node lets one answer take all the room that large answers share. */
    public ClientLimits withLongLookUps() {
        return new ClientLimits(
                connections, waitingBytes, (int) Math.max(answerBytes, readingBytes / 2), readingBytes, resets);
    }
}
