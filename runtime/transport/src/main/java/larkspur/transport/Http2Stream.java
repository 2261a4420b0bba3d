package larkspur.transport;

import org.jspecify.annotations.Nullable;

/**
 * The state of one open HTTP/2 stream (RFC 9113, section 5.1).
 *
 * @param <T> the exchange or call that it carries
 */
class Http2Stream<T> {
    /** Zero until it is opened. */
    int id;

    @Nullable
    T owner;

    boolean sending = true;
    boolean receiving = true;
    /** The peer's head has come, not counting interim answers, so another head would be its trailers. */
    boolean headRead;

    /** Negative if the peer has lowered its setting below what had been sent. */
    int sendWindow;
    /** Received, and not yet given back to the peer's window. */
    int bytesToGiveBack;

    long statedBodyBytes = Head.NO_LENGTH;
    long receivedBodyBytes;

    FlowControl.@Nullable Queued queued;

    /** The next in its bucket of the {@link StreamTable}. */
    @Nullable
    Http2Stream<T> next;
}
