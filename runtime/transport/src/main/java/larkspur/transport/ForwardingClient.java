package larkspur.transport;

import java.time.Duration;
import java.util.function.Consumer;

/** Passes everything on to another client. A subclass overrides what it has something to add to. */
public abstract class ForwardingClient implements HttpClient {
    protected abstract HttpClient next();

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        next().send(request, timeout, callback);
    }

    @Override
    public int concurrency() {
        return next().concurrency();
    }

    @Override
    public void allowBatches(boolean allow) {
        next().allowBatches(allow);
    }

    @Override
    public boolean takesBatches() {
        return next().takesBatches();
    }

    @Override
    public void send(Batch batch, Duration timeout, Batch.Listener listener) {
        next().send(batch, timeout, listener);
    }
}
