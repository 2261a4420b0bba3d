package larkspur.client;

import java.time.Duration;
import larkspur.platform.Loop;
import larkspur.transport.Headers;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/** Asks a slow node whether it should be used. It has a connection of its own, since the usual one may be seconds behind. */
final class HealthCheck {
    static final HttpRequest REQUEST = HttpRequest.get("/healthz", Headers.NONE);

    private static final Duration GAP = Duration.ofMillis(200);

    private final Loop loop;
    private final Http2Client connection;
    private final Runnable onFailing;
    private long askedAtNanos;
    private boolean asking;
    private boolean failing;

    HealthCheck(Loop loop, Http2Client connection, Runnable onFailing) {
        this.loop = loop;
        this.connection = connection;
        this.onFailing = onFailing;
        this.askedAtNanos = loop.nanoTime() - GAP.toNanos();
    }

    /** While the node says no, this also asks it again. */
    boolean passes() {
        if (failing) {
            ask();
        }
        return !failing;
    }

    void ask() {
        if (asking || loop.nanoTime() - askedAtNanos < GAP.toNanos()) {
            return;
        }
        asking = true;
        askedAtNanos = loop.nanoTime();
        connection.send(REQUEST, Router.TIMEOUT, result -> {
            boolean wasFailing = failing;
            asking = false;
            failing = result instanceof HttpResponse response && response.status() == 503;
            if (failing && !wasFailing) {
                onFailing.run();
            }
        });
    }

    void close() {
        connection.close();
    }
}
