package larkspur.transport;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request of a client, from being queued to its result. A provider's answer may take many collections of the heap, so a call
 * that waits for one holds as little as it can.
 */
final class Call {
    final long deadlineNanos;
    final Consumer<HttpClient.Result> callback;
    final Chain.Link<Call> timed = new Chain.Link<>(this);

    /** Null for as long as no byte of the request has been written. */
    @Nullable
    ClientConnection connection;

    int streamId;
    /** Where the request ends among the bytes written to its connection. */
    long writtenUpTo;

    /** Null until the answer begins. */
    @Nullable
    Answer answer;

    /** What it counts for in a budget: its request while it waits, and later its answer. */
    int heldBytes;

    private @Nullable HttpRequest request;
    private Chain.@Nullable Link<Call> waiting;

    record Answer(int status, Headers headers, Body body) {}

    Call(long deadlineNanos, Consumer<HttpClient.Result> callback) {
        this.deadlineNanos = deadlineNanos;
        this.callback = callback;
    }

    void waitIn(Chain<Call> queue, HttpRequest toSend) {
        request = toSend;
        waiting = new Chain.Link<>(this);
        queue.add(waiting);
    }

    /** Leaves the queue, and gives up the request. */
    HttpRequest endWait() {
        HttpRequest toSend = Objects.requireNonNull(request);
        Objects.requireNonNull(waiting).remove();
        waiting = null;
        request = null;
        return toSend;
    }
}
