package larkspur.api;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import larkspur.transport.Exchange;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** A request for a handler, the responses that it has got, and what it does if the caller hangs up. */
public record RecordedExchange(HttpRequest request, List<HttpResponse> responses, AtomicReference<Runnable> onHangUp)
        implements Exchange {
    public RecordedExchange(HttpRequest request, List<HttpResponse> responses) {
        this(request, responses, new AtomicReference<>(() -> {}));
    }

    public RecordedExchange(HttpRequest request) {
        this(request, new ArrayList<>());
    }

    @Override
    public void respond(HttpResponse response) {
        responses.add(response);
    }

    @Override
    public void stream(int status, Headers headers, Iterator<byte[]> chunks) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onAbandoned(Runnable task) {
        onHangUp.set(task);
    }

    @Override
    public void closeConnection() {
        throw new UnsupportedOperationException();
    }
}
