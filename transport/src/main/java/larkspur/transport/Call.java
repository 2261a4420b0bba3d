package larkspur.transport;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request of a client, from being queued to its result. */
final class Call {
    final HttpRequest request;
    final long timeoutNanos;
    final long deadlineNanos;
    final Consumer<HttpClient.Result> callback;

    final Chain.Link<Call> waiting = new Chain.Link<>(this);
    final Chain.Link<Call> timed = new Chain.Link<>(this);

    /** Null for as long as no byte of the request has been written. */
    @Nullable
    Http2ClientConnection connection;

    int streamId;
    /** Where the request ends among the bytes written to its connection. */
    long writtenUpTo;

    /** 0 until the answer begins. */
    int status;

    Headers headers = Headers.NONE;
    final Body body = new Body();

    Call(HttpRequest request, long nowNanos, long timeoutNanos, Consumer<HttpClient.Result> callback) {
        this.request = request;
        this.timeoutNanos = timeoutNanos;
        this.deadlineNanos = nowNanos + timeoutNanos;
        this.callback = callback;
    }
}
