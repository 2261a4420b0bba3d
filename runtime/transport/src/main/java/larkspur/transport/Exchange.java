package larkspur.transport;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Iterator;

/**
 * A request and the right to answer it once: now, later or never. All calls are on the loop. Answering a caller who has gone
 * does nothing.
 */
public interface Exchange {
    HttpRequest request();

    void respond(HttpResponse response);

    /** Frees the request, and the task for its abandonment, while the answer is still to come. */
    default void forgetRequest() {}

    /** Answers with the start of the array, which it doesn't keep. */
    default void respond(int status, Headers headers, byte[] bytes, int length) {
        respond(new HttpResponse(status, headers, Arrays.copyOf(bytes, length)));
    }

    /** Answers with a body of any size. The next chunk is asked for, on the loop, only when the caller has room for it. */
    void stream(int status, Headers headers, Iterator<byte[]> chunks);

    /** The body of an answer that is written as it becomes known. */
    interface Pieces {
        /** Takes the array over. */
        void write(byte[] piece, boolean last);
    }

    /** Begins an answer whose pieces are small, and bounded by the request. An exchange that can't pass them on at once gathers them. */
    default Pieces respondInPieces(int status, Headers headers) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        return (piece, last) -> {
            body.writeBytes(piece);
            if (last) {
                respond(new HttpResponse(status, headers, body.toByteArray()));
            }
        };
    }

    /** Sets the one task to run if the caller resets the stream, or closes its side of the connection, before the answer is complete. */
    void onAbandoned(Runnable task);

    /** The caller has shown a valid key or token, so its connection is no longer {@linkplain HttpServer#paceStrangers paced}. */
    default void vouch() {}

    /** Whether a request on its connection has been {@linkplain #vouch vouched} for. */
    default boolean isVouchedFor() {
        return false;
    }

    /** Says whether requests like this one are being turned away. A connection that brings only such is read after the others. */
    default void noteCrowd(boolean isPartOfOne) {}

    /** Closes the whole connection, abandoning every exchange on it. */
    void closeConnection();
}
