package larkspur.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request of a client, from being queued to its result. It is its own stream and its own link among the {@link Deadlines}, since a
 * provider's answer finds it out of the CPU's cache, and may outlast a collection of the heap.
 */
final class Call extends Http2Stream<Call> {
    static final int NO_ANSWER = -1;

    final long deadlineNanos;
    final Consumer<HttpClient.Result> callback;

    Call earlier = this;
    Call later = this;

    /** Null once it has stopped waiting for a connection. */
    @Nullable
    HttpRequest request;

    /** Null for as long as no byte of the request has been written. */
    @Nullable
    ClientConnection connection;

    /** Where the request ends among the bytes written to its connection. */
    long writtenUpTo;

    /** What it counts for in a budget: its request while it waits, and later its answer. */
    int heldBytes;

    int status = NO_ANSWER;
    int bodyBytes;

    /** Of a batch's answer: how much of the body is known to hold no end of a line. */
    int searchedBytes;

    private Headers headers = Headers.NONE;
    private byte[] body = HttpRequest.NO_BODY;

    Call(long deadlineNanos, Consumer<HttpClient.Result> callback) {
        this.deadlineNanos = deadlineNanos;
        this.callback = callback;
    }

    /** Replaces an interim answer, if there was one. */
    void beginAnswer(int answersStatus, Headers answersHeaders) {
        status = answersStatus;
        headers = answersHeaders;
        bodyBytes = 0;
        searchedBytes = 0;
    }

    void append(ByteBuf piece) {
        body = Body.append(body, bodyBytes, piece);
        bodyBytes += piece.readableBytes();
    }

    Headers headers() {
        return headers;
    }

    /** Its first {@link #bodyBytes} count. */
    byte[] bodySoFar() {
        return body;
    }

    /** Forgets the lines that have been read. The rest has been searched. */
    void dropBody(int bytes) {
        bodyBytes -= bytes;
        searchedBytes = bodyBytes;
        if (bytes > 0) {
            body = bodyBytes == 0 ? HttpRequest.NO_BODY : Arrays.copyOfRange(body, bytes, bytes + bodyBytes);
        }
    }

    HttpResponse answer() {
        return new HttpResponse(status, headers, bodyBytes == body.length ? body : Arrays.copyOf(body, bodyBytes));
    }
}
